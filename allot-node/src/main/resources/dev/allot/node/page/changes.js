// What a token that may change things can do to a job or a task.

import { get, post, Refusal } from "./api.js";
import { counted, few, sentence } from "./format.js";
import { unfinished, unsuccessful } from "./job-list.js";
import { jobLink, link } from "./parts.js";

/** @import {Job, Task} from "./types.js" */
/** @import {Action} from "./actions.js" */
/** @import {Source, Sources} from "./sources.js" */

/** @param {Sources} sources */
function mayChange(sources) {
  /** @type {Source<{may_change: boolean}>} */
  const rights = sources.read("rights", { everyMs: Infinity, unseen: true });
  return rights.value?.may_change;
}

/**
 * Names the job's revision, so that a copy which comes late undoes nothing.
 *
 * @param {string} verb
 * @param {{lane: string, job: string, [field: string]: unknown}} body
 */
async function changeJob(verb, body) {
  const name = new URLSearchParams({ lane: body.lane, job: body.job });
  const { revision } = await get(`jobs/revision?${name}`);
  return post(`jobs/${verb}?revision=${revision}`, body);
}

/**
 * @param {Sources} sources
 * @param {Job} job
 */
export function jobActions(sources, job) {
  const name = { lane: job.lane, job: job.job };
  const held = job.held ?? 0;
  /** @param {boolean} held the view says whether the job is, as others can change that too */
  const setHeld = (held) => changeJob("change", { ...name, held }).then(() => "");
  const cancellable = unfinished(job) > 0 || (job.state === "incomplete" && !job.rerun);
  // A rerun that was broken off leaves its job incomplete, and is taken up by asking again.
  const mendable = job.state === (job.rerun ? "incomplete" : "failed") && unsuccessful(job) > 0;
  const actions = [
    job.waiting > held && !job.on_hold && { title: "Hold", run: () => setHeld(true) },
    (held > 0 || (job.on_hold && cancellable)) && { title: "Release", run: () => setHeld(false) },
    mendable && rerun(job, false),
    mendable && rerun(job, true),
    cancellable && {
      title: "Cancel job",
      question:
        `Cancel the job ${job.job} in lane ${job.lane}, with its ` +
        `${counted(unfinished(job), "unfinished task")}? Jobs that need it to succeed are ` +
        "cancelled too. This cannot be undone.",
      run: () => changeJob("cancel", name).then(() => "The cancel is recorded."),
    },
  ];
  return mayChange(sources) ? actions : [];
}

/**
 * @param {Job} job
 * @param {boolean} followers
 * @returns {Action}
 */
function rerun(job, followers) {
  const { lane } = job;
  const wanted = { lane, job: job.job, states: ["failed", "lost", "cancelled"], followers };
  return {
    title: followers ? "Rerun with followers" : "Rerun",
    question:
      `Rerun ${counted(unsuccessful(job), "task")} of the job ${job.job} in lane ${lane} that ` +
      `did not succeed${followers ? ", and the tasks that were cancelled behind it" : ""}?`,
    async run() {
      /** @type {{job: string, tasks: number, next?: string, followers?: {job: string}[], left_out?: string[]}} */
      let progress = await changeJob("rerun", wanted);
      while (progress.next) {
        progress = await changeJob("rerun", { ...wanted, cursor: progress.next });
      }
      const others = progress.followers?.map((each) => each.job) ?? [];
      return [
        jobLink({ lane, job: progress.job }),
        ` repeats ${counted(progress.tasks, "task")}.`,
        others.length > 0 && ` It is followed by ${few(others)}.`,
        ...(progress.left_out ?? []).map((why) => ` ${sentence(why)}`),
      ];
    },
  };
}

/** @type {Map<string, string>} by task, the key of a rerun that got no answer */
const keysInDoubt = new Map();

/**
 * Sends it under the first key that no earlier rerun has, unless one of those has yet to end.
 *
 * @param {string} id
 * @param {object} request
 */
async function rerunTask(id, request) {
  let key = keysInDoubt.get(id);
  for (let number = 1; !key; number++) {
    const next = number === 1 ? `rerun:${id}` : `rerun-${number}:${id}`;
    /** @type {Task | undefined} */
    const earlier = await get(`tasks/${next}`).catch((error) =>
      error instanceof Refusal && error.status === 404 ? undefined : Promise.reject(error),
    );
    if (earlier && !earlier.result) {
      return ["The task ", link({ task: earlier.id }, earlier.id), " is repeating it already."];
    }
    key = earlier ? undefined : next;
  }
  keysInDoubt.set(id, key);
  const again = { ...request, key, followed: undefined };
  const [{ id: task }] = (await post("tasks", { tasks: [again] })).tasks;
  keysInDoubt.delete(id);
  return ["The task ", link({ task }, task), " repeats it."];
}

/**
 * A task of a job is rerun with its job, as only that mends the job.
 *
 * @param {Sources} sources
 * @param {Task} task
 */
export function taskActions(sources, { id, job, result, request }) {
  const actions = [
    !result && {
      title: "Cancel task",
      question: `Cancel the task ${id}? This cannot be undone.`,
      async run() {
        /** @type {Task} */
        const { state, result } = await post(`tasks/${id}/cancel`);
        return result && state !== "cancelled"
          ? "The task had already ended."
          : "The cancel is recorded.";
      },
    },
    !job &&
      request && {
        title: "Rerun",
        question: `Run the task ${id} again, as a new task?`,
        run: () => rerunTask(id, request),
      },
  ];
  return mayChange(sources) ? actions : [];
}
