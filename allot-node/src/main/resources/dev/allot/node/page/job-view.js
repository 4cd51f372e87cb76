// One job in one lane: how far it is, when it will finish, and its tasks.

import { setting } from "./address.js";
import { jobActions } from "./changes.js";
import { legend } from "./charts.js";
import { html } from "./dom.js";
import { amount, counted, duration, few, moment, slotTime } from "./format.js";
import * as jobs from "./job-list.js";
import { absence, asOf, card, facts, jobLink, laneLink, link, note, warning } from "./parts.js";
import { standing } from "./standing.js";
import { readTasks, taskList } from "./task-list.js";

/** @import {Job, View} from "./types.js" */
/** @import {Sources} from "./sources.js" */

/** @type {View} */
export function jobView(sources, pool, actions) {
  const scope = { job: setting("job"), lane: setting("lane") };
  const title = `Job ${scope.job}`;
  const source = jobs.readJobs(sources, scope);
  const [job, ...others] = source.value?.jobs ?? [];
  if (!job) {
    const none = note("There is no such job, or its results have expired.");
    return [card(title, [asOf(source)], source.value ? none : absence(source))];
  }
  if (others.length > 0) {
    return [jobs.jobList(sources, scope), taskList(sources, scope)];
  }
  return [
    card(
      title,
      [asOf(source), jobs.jobBadge(job)],
      html("p", { class: "lead" }, progress(job)),
      jobs.progressBar(job),
      legend(jobs.stateCounts(job)),
      caveat(job),
      job.on_hold &&
        jobs.unfinished(job) > 0 &&
        note("The job is held. Tasks that have started go on."),
      pool && jobs.unfinished(job) > 0 && standing(pool, job.lane),
      pastDelays(sources, scope),
      details(job, source.readAtMs),
      actions.buttons(`job ${job.lane} ${job.job}`, jobActions(sources, job)),
    ),
    taskList(sources, scope),
  ];
}

/** @param {Job} job */
function progress(job) {
  const all = jobs.size(job);
  const failures = job.failed + job.lost;
  const failed = link(
    { job: job.job, lane: job.lane, state: "failed" },
    `${amount(failures)} failed`,
  );
  return [
    `${amount(jobs.finished(job))} of ${counted(all, "task")} finished`,
    ...(failures > 0 ? [", of which ", html("span", { class: "bad-links" }, failed)] : []),
  ];
}

/**
 * Why its state is not what its counts suggest.
 *
 * @param {Job} job
 */
function caveat(job) {
  if (job.rerun) {
    const rerun = jobLink({ lane: job.lane, job: job.rerun });
    return note(
      rerun,
      " repeats the tasks that did not succeed, and this job has its state.",
      job.state === "failed" && " To try them again, rerun that job.",
    );
  }
  if (job.state === "incomplete") {
    return warning(
      "Not all of its tasks have been sent. Send it again under its name, or close it.",
    );
  }
  if (job.state === "unknown") {
    return warning("Its outcome cannot be told, as tasks or its record were lost or have expired.");
  }
  return (
    job.state === "failed" &&
    jobs.unsuccessful(job) === 0 &&
    warning("It was abandoned or cancelled before all of its tasks were sent.")
  );
}

/**
 * What the results in the list below say of slowing and evictions, which outlasts both.
 *
 * @param {Sources} sources
 * @param {{lane: string, job: string}} scope
 */
function pastDelays(sources, scope) {
  const tasks = readTasks(sources, scope).source.value?.tasks ?? [];
  const results = tasks.flatMap((task) => task.result ?? []);
  const slowedMs = results.flatMap((result) => result.slowed_ms || []);
  const lanes = [...new Set(results.flatMap((result) => result.slowed_for ?? []))];
  const whom = lanes.length > 0 ? ` to make way for ${few(lanes)}` : "";
  const evicted = results.filter((result) => result.evictions).length;
  const listed = `of the ${counted(results.length, "finished task")} listed below`;
  return [
    slowedMs.length > 0 &&
      note(
        `Slowed${whom}: ${amount(slowedMs.length)} ${listed}, for up to ${duration(Math.max(...slowedMs))}.`,
      ),
    evicted > 0 && note(`Evicted at least once: ${amount(evicted)} ${listed}.`),
  ];
}

/**
 * @param {Job} job
 * @param {number} readAtMs
 */
function details(job, readAtMs) {
  const { accepted_at_ms: fromMs, slowed, suspended } = job;
  const toMs = jobs.finishedAtMs(job);
  const ofRunning = ` of its ${counted(job.running, "running task")}`;
  return facts({
    Id: job.id > 0 && job.id,
    Lane: laneLink(job.lane),
    Submitted: fromMs ? moment(fromMs) : undefined,
    "Likely finish":
      jobs.unfinished(job) > 0 && (jobs.finish(job, readAtMs) ?? "cannot be told yet"),
    Finished: fromMs && toMs ? `${moment(toMs)}, after ${duration(toMs - fromMs)}` : undefined,
    "Not sent": job.missing > 0 && counted(job.missing, "task"),
    "Open parts": few(job.open_parts),
    "Rerun of": jobLink({ lane: job.lane, job: job.rerun_of }),
    Priority: job.priority,
    "Time limit":
      job.time_limit_ms === 0 ? "its lane's" : job.time_limit_ms && duration(job.time_limit_ms),
    "Most at once": job.max_running === 0 ? "no limit" : job.max_running,
    Slowed: !!slowed && amount(slowed) + ofRunning,
    Suspended: !!suspended && amount(suspended) + ofRunning,
    Charged: !!job.charged_ms && slotTime(job.charged_ms),
  });
}
