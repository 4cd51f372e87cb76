// One job in one lane: how far it is, when it will finish, and its tasks.

import { setting } from "./address.js";
import { legend } from "./charts.js";
import { html } from "./dom.js";
import { amount, counted, duration, moment, slotTime } from "./format.js";
import * as jobs from "./job-list.js";
import { absence, card, facts, laneLink, link, note } from "./parts.js";
import { standing } from "./standing.js";
import { taskList } from "./task-list.js";

/** @import {Job, View} from "./types.js" */

/** @type {View} */
export function jobView(sources, pool) {
  const scope = { job: setting("job"), lane: setting("lane") };
  const title = `Job ${scope.job}`;
  const source = jobs.readJobs(sources, scope);
  const [job, ...others] = source.value?.jobs ?? [];
  if (!job) {
    const none = note("There is no such job, or its results have expired.");
    return [card(title, [], source.value ? none : absence(source))];
  }
  if (others.length > 0) {
    return [jobs.jobList(sources, scope), taskList(sources, scope)];
  }
  return [
    card(
      title,
      [jobs.jobBadge(job)],
      html("p", { class: "lead" }, progress(job)),
      jobs.progressBar(job),
      legend(jobs.stateCounts(job)),
      pool && jobs.unfinished(job) > 0 && standing(pool, job.lane),
      details(job),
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

/** @param {Job} job */
function details(job) {
  const { accepted_at_ms: fromMs, finished_at_ms: toMs, slowed, suspended } = job;
  const ofRunning = ` of its ${counted(job.running, "running task")}`;
  return facts({
    Lane: laneLink(job.lane),
    Submitted: fromMs ? moment(fromMs) : undefined,
    "Likely finish": jobs.unfinished(job) > 0 && (jobs.finish(job) ?? "cannot be told yet"),
    Finished: fromMs && toMs ? `${moment(toMs)}, after ${duration(toMs - fromMs)}` : undefined,
    "Not sent": job.missing > 0 && counted(job.missing, "task"),
    Rerun: job.rerun ? link({ job: job.rerun, lane: job.lane }, job.rerun) : undefined,
    Slowed: !!slowed && amount(slowed) + ofRunning,
    Suspended: !!suspended && amount(suspended) + ofRunning,
    Charged: !!job.charged_ms && slotTime(job.charged_ms),
  });
}
