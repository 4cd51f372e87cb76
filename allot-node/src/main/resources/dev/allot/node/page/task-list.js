// A table of tasks: the unfinished ones, and then the finished ones with the newest first.

import { chosen, query, setting } from "./address.js";
import { get } from "./api.js";
import { html } from "./dom.js";
import { amount, counted, duration, few, moment, percent, since } from "./format.js";
import * as parts from "./parts.js";
import { withoutEscapes } from "./terminal.js";

/** @import {Task, TaskPage} from "./types.js" */
/** @import {Column} from "./parts.js" */
/** @import {Sources} from "./sources.js" */

const FIRST_ROWS = 50;
/** Every row that is shown is read again at each refresh. */
const MAX_ROWS = 800;

/** @type {Record<string, {title: string, state?: string}>} */
const STATES = {
  all: { title: "All" },
  running: { title: "Running", state: "running" },
  waiting: { title: "Waiting", state: "waiting" },
  failed: { title: "Failed", state: "failed,lost" },
  succeeded: { title: "Succeeded", state: "succeeded" },
  cancelled: { title: "Cancelled", state: "cancelled" },
};

/** @type {Record<string, string>} */
const CAUSES = {
  shard_unreachable: "its shard is out of reach",
  held: "its job is held",
  begin_time: "its time has not come",
  after_job: "an earlier job has not finished",
  job_limit: "its job runs as many as it may",
  paused: "its lane is paused, or the whole pool is",
  file_store: "it waits for the file store",
  no_eligible_peer: "no peer fits it",
  capped: "a cap leaves no room for it",
  no_allowance: "its lane has no allowance",
  no_room: "no peer has room for it now",
  over_share: "its lane has its share",
  behind_others: "others of its lane come first",
  retry_pause: "pausing before a retry",
  next_in_line: "next in line",
  suspended: "waits to go on, as its peer fell silent",
};

/** @param {Task} task */
export function taskBadge({ state, suspended, speed = 1, cause, result }) {
  if (state === "cancelled" && result?.reason?.startsWith("skipped: ")) {
    return parts.badge("skipped");
  }
  if (cause === "held") {
    return parts.badge("held");
  }
  return parts.badge(suspended ? "suspended" : speed < 1 ? "slowed" : state);
}

/** @param {Task} task */
function detail(task) {
  const { state, cause, suspended, speed = 1, attempts, result } = task;
  const reason = result?.reason ?? result?.stderr?.trimEnd().split("\n").at(-1);
  return [
    state === "waiting" && task.earlier_attempts?.at(-1)?.reason,
    cause && (CAUSES[cause] ?? cause.replaceAll("_", " ")),
    !suspended && speed < 1 && `at ${percent(speed, 1)} speed`,
    !!result?.exit_code && `exit code ${result.exit_code}`,
    state !== "succeeded" && reason && withoutEscapes(reason),
    !!result?.slowed_ms && `slowed for ${duration(result.slowed_ms)}`,
    !!result?.slowed_for?.length && `made way for ${few(result.slowed_for)}`,
    !!result?.evictions && `evicted ${counted(result.evictions, "time")}`,
    attempts > 1 && `attempt ${attempts}`,
  ]
    .filter(Boolean)
    .join("; ");
}

/**
 * @param {Task} task
 * @param {number} readAtMs
 */
function time(task, readAtMs) {
  const { result, earlier_attempts: earlier } = task;
  if (!result) {
    return since(
      task.started_at_ms ?? earlier?.at(-1)?.ended_at_ms ?? task.accepted_at_ms,
      readAtMs,
    );
  }
  return result.started_at_ms ? duration(result.finished_at_ms - result.started_at_ms) : "–";
}

/** @param {string} text */
const clipped = (text = "") => html("div", { title: text }, text.replaceAll("\n", "⏎"));

/**
 * @param {{lane?: string, job?: string}} scope
 * @param {number} readAtMs
 * @returns {Column<Task>[]}
 */
function columns({ job }, readAtMs) {
  /** @param {Task} task */
  const name = ({ id, key, job, position }) => {
    const own = job && key?.startsWith(`${job}:`) ? key : id;
    // A rerun's keys have the ids of the tasks that they repeat.
    return position !== undefined && own.startsWith(`${job}:`) && /:\w+-\w+-\w+$/.test(own)
      ? `${job}:${position}`
      : own;
  };
  /** @type {Column<Task>[]} */
  const where = [
    { title: "Lane", class: "extra", cell: (task) => parts.laneLink(task.lane) },
    { title: "Job", class: "words extra", cell: parts.jobLink },
  ];
  return [
    { title: "Task", class: "words", cell: (task) => parts.link({ task: task.id }, name(task)) },
    { title: "State", cell: taskBadge },
    { title: "Detail", class: "clipped", cell: (task) => clipped(detail(task)) },
    ...(job ? [] : where),
    { title: "Host", cell: (task) => task.host ?? task.result?.host },
    {
      title: "Time",
      hint: "How long it has waited or run",
      class: "number",
      cell: (task) => time(task, readAtMs),
    },
    {
      title: "Ended",
      class: "number",
      cell: ({ result }) => result && moment(result.finished_at_ms),
    },
    { title: "Command", class: "clipped code", cell: (task) => clipped(task.command) },
  ];
}

/**
 * Any page but the last may be short.
 *
 * @param {string} path
 * @param {number} rows
 * @returns {Promise<TaskPage>}
 */
async function readRows(path, rows) {
  /** @type {Map<string, Task>} a task that ends between two pages is on both */
  const tasks = new Map();
  const unreachable = new Set();
  let next;
  do {
    /** @type {TaskPage} */
    const page = await get(`${path}&${query({ limit: rows - tasks.size, after: next })}`);
    page.tasks.forEach((task) => tasks.set(task.id, task));
    page.unreachable_shards?.forEach((shard) => unreachable.add(shard));
    next = page.next;
  } while (next && tasks.size < rows);
  return { tasks: [...tasks.values()], next, unreachable_shards: [...unreachable] };
}

/**
 * @param {Sources} sources
 * @param {{lane?: string, job?: string}} scope
 */
export function readTasks(sources, scope) {
  const shown = chosen("state", STATES);
  const host = setting("host");
  const path = `tasks?${query({ ...scope, host, state: STATES[shown].state })}`;
  const rows = Math.min(MAX_ROWS, parts.rowLimit("task", FIRST_ROWS));
  const source = sources.read(path, {
    everyMs: 3000,
    load: () => readRows(path, rows),
    version: rows,
  });
  return { source, shown, host, rows };
}

/**
 * @param {Sources} sources
 * @param {{lane?: string, job?: string}} scope
 */
export function taskList(sources, scope) {
  const { source, shown, host, rows } = readTasks(sources, scope);
  const page = source.value;
  const buttons = Object.entries(STATES).map(([value, { title }]) =>
    html("button", { name: "state", value, "aria-pressed": String(value === shown) }, title),
  );
  return parts.card(
    host ? `Tasks on ${host}` : "Tasks",
    [
      parts.asOf(source),
      !!host && html("button", { name: "host", value: "" }, "All hosts"),
      html("div", { class: "switch", role: "group", "aria-label": "State" }, buttons),
    ],
    page && (page.tasks.length > 0 || !page.unreachable_shards?.length)
      ? parts.table("task", columns(scope, source.readAtMs), page.tasks, {
          key: (task) => task.id,
          none: `No ${shown === "all" ? "" : shown} tasks were found${host && ` on ${host}`}.`,
        })
      : parts.absence(source),
    page?.next &&
      parts.note(
        rows < MAX_ROWS
          ? parts.showMore("task", rows)
          : `These are the first ${amount(rows)}. "allot queue" and "allot job tasks" list them all.`,
      ),
    parts.leftOut(page?.unreachable_shards),
  );
}
