// One task: why it waits, what has happened to it, and what it printed.

import { query, setting } from "./address.js";
import { get, Refusal } from "./api.js";
import { taskActions } from "./changes.js";
import { html } from "./dom.js";
import { counted, duration, few, memory, moment, percent, since, slotTime } from "./format.js";
import { readJobs } from "./job-list.js";
import { outputCard } from "./output.js";
import { absence, asOf, card, facts, jobLink, laneLink, link, note } from "./parts.js";
import { taskBadge } from "./task-list.js";

/** @import {Explanation, Job, Result, Task, View} from "./types.js" */
/** @import {Child} from "./dom.js" */
/** @import {Source, Sources} from "./sources.js" */

const DOTS = "a key of only dots cannot be looked up here, so give the task's id";

/** @type {View} */
export function taskView(sources, _pool, actions) {
  const name = setting("task");
  const path = `tasks/${encodeURIComponent(name)}`;
  /** @type {Source<Task>} */
  const source = sources.read(path, {
    everyMs: (task) => (task.result ? Infinity : 2000),
    // In a URL these name a folder, however they are encoded.
    load: () =>
      name === "." || name === ".." ? Promise.reject(new Refusal(400, DOTS)) : get(path),
  });
  const task = source.value;
  if (source.refusal) {
    return [card(`Task ${name}`, [], lookAmongJobs(sources, name) ?? noSuchTask(source, name))];
  }
  // The reason is worth asking for even when the task cannot be read: its shard may be down.
  /** @type {Source<Explanation> | undefined} */
  const why = (task ? !task.result : source.failure)
    ? sources.read(`${path}/why`, { everyMs: 2000 })
    : undefined;
  const plain = why?.value?.cause === "running" && (task?.speed ?? 1) === 1;
  const reason = why?.value && !plain && html("p", { class: "lead why" }, why.value.message);
  if (!task) {
    return [card(`Task ${name}`, [asOf(why)], reason || absence(source))];
  }
  return [
    html(
      "div",
      { class: "columns" },
      card(
        `Task ${task.id}`,
        [asOf(source, why), taskBadge({ ...task, cause: why?.value?.cause })],
        reason,
        details(task),
        actions.buttons(`task ${task.id}`, taskActions(sources, task)),
      ),
      card(
        "History",
        [asOf(source)],
        html("ol", { class: "history" }, events(task, source.readAtMs)),
      ),
    ),
    task.attempts > 0 && outputCard(sources, actions, task),
  ];
}

/** @param {Task} task */
function details(task) {
  const { result, speed = 1, memory_mb: heldMb, memory_limit_mb: limitMb = 0 } = task;
  const { cpu_ms: cpuMs, peak_memory_mb: peakMb } = result ?? task;
  return facts({
    Lane: laneLink(task.lane),
    Job: jobLink(task),
    Key: task.key,
    Command: task.command && html("code", {}, task.command),
    Submitter: task.submitter,
    Host: task.host ?? result?.host,
    Speed: speed < 1 && !task.suspended && percent(speed, 1),
    "Exit code": result?.exit_code,
    Slowed: result && slowing(result),
    Suspended: !!result?.suspended_ms && `for ${duration(result.suspended_ms)}`,
    Evicted: !!result?.evictions && counted(result.evictions, "time"),
    Charged: result && slotTime(result.charged_ms),
    Slots: task.slots,
    "CPU time": cpuMs !== undefined && duration(cpuMs),
    Memory: heldMb !== undefined && `${memory(heldMb)} of ${memory(limitMb)}`,
    "Peak memory": peakMb !== undefined && memory(peakMb),
  });
}

/** @param {Result} result */
function slowing({ slowed_ms: slowedMs, slowed_for: lanes, mean_speed: speed }) {
  const whom = lanes?.length ? `, to make way for ${few(lanes)}` : "";
  const mean =
    speed === undefined ? "" : `. Its speed over the whole run was ${percent(speed, 1)}.`;
  return !!slowedMs && `for ${duration(slowedMs)}${whom}${mean}`;
}

/**
 * @param {Task} task
 * @param {number} readAtMs
 */
function events(task, readAtMs) {
  const { result, accepted_at_ms: acceptedAtMs, earlier_attempts: earlier = [] } = task;
  const startedAtMs = task.started_at_ms ?? result?.started_at_ms;
  const untold = (earlier.at(0)?.attempt ?? task.attempts) - 1;
  /** @type {(attempt: number, host?: string) => string} */
  const attempt = (number, host) => `Attempt ${number}${host ? ` on ${host}` : ""}`;
  const events = [
    event("Accepted", moment(acceptedAtMs)),
    untold > 0 && event(counted(untold, "earlier attempt"), "No details are kept."),
    ...earlier.map((each) =>
      event(
        `${attempt(each.attempt, each.host)}: ${ending(each) || "ended"}`,
        `${moment(each.started_at_ms)}, for ${duration(each.ended_at_ms - each.started_at_ms)}`,
      ),
    ),
    startedAtMs !== undefined &&
      event(
        attempt(task.attempts, task.host ?? result?.host),
        `${moment(startedAtMs)}, ${duration(Math.max(0, startedAtMs - acceptedAtMs))} after it was accepted`,
      ),
  ];
  const state = task.state[0].toUpperCase() + task.state.slice(1);
  if (!result) {
    const fromMs = startedAtMs ?? earlier.at(-1)?.ended_at_ms ?? acceptedAtMs;
    return [...events, event(state, `for ${since(fromMs, readAtMs)}`)];
  }
  const ran = startedAtMs ? `, after ${duration(result.finished_at_ms - startedAtMs)}` : "";
  const title = ending(result) ? `${state}: ${ending(result)}` : state;
  return [...events, event(title, moment(result.finished_at_ms) + ran)];
}

/** @param {{exit_code?: number, reason?: string}} end */
function ending({ exit_code: code, reason }) {
  return [code && `exit code ${code}`, reason].filter(Boolean).join(", ");
}

/**
 * @param {string} title
 * @param {Child} detail
 */
function event(title, detail) {
  return html("li", {}, html("b", {}, title), html("small", {}, detail));
}

/**
 * Goes to the job of that name or id. It gives null only once the pool has said that there is none.
 *
 * @param {Sources} sources
 * @param {string} name
 */
function lookAmongJobs(sources, name) {
  const named = readJobs(sources, { job: name });
  /** @type {Source<Job> | undefined} */
  const byId = /^\d+$/.test(name) ? sources.read(`jobs/${name}`, { everyMs: Infinity }) : undefined;
  const unread = [named, byId].find((each) => each && !each.value && !each.refusal);
  if (unread) {
    return absence(unread);
  }
  const [withName] = named.value?.jobs ?? [];
  const withId = byId?.value;
  if (withName && withId && withId.job !== name) {
    const first = link({ job: name }, "one job's name");
    return note(`${name} is `, first, ", and the id of the job ", jobLink(withId), ".");
  }
  const place = withName ? { job: name } : withId && { job: withId.job, lane: withId.lane };
  if (!place) {
    return null;
  }
  location.replace(`#${query(place)}`);
  return note("Loading…");
}

/**
 * @param {Source<Task>} source
 * @param {string} name
 */
function noSuchTask(source, name) {
  const href = `#jobs&${new URLSearchParams({ filter: name })}`;
  const list = html("a", { href }, "List the jobs that have it in their names");
  return [absence(source), html("p", {}, "No job has exactly that name. ", list, ".")];
}
