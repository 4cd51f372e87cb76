// What a token that may change things can do to a job or a task.

import { get, post } from "./api.js";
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
  const cancellable = unfinished(job) > 0 || (job.state === "incomplete" && !job.rerun);
  // A rerun that was broken off leaves its job incomplete, and is taken up by asking again.
  const mendable = job.state === (job.rerun ? "incomplete" : "failed") && unsuccessful(job) > 0;
  const actions = [
    job.waiting > held && {
      title: "Hold",
      run: () =>
        changeJob("change", { ...name, held: true }).then(
          () => "The job is held. Tasks that have started go on.",
        ),
    },
    held > 0 && {
      title: "Release",
      run: () => changeJob("change", { ...name, held: false }).then(() => "The job is released."),
    },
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
        async run() {
          const again = { ...request, key: `rerun:${id}`, followed: undefined };
          const [{ id: task }] = (await post("tasks", { tasks: [again] })).tasks;
          return ["The task ", link({ task }, task), " repeats it."];
        },
      },
  ];
  return mayChange(sources) ? actions : [];
}
