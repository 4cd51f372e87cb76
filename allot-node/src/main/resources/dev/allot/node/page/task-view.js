// One task: why it waits, what has happened to it, and what it printed.

import { get, Polled } from "./api.js";
import { html } from "./dom.js";
import { duration, moment, slotTime } from "./format.js";
import { Transcript } from "./output.js";
import { badge, card, choice, note } from "./parts.js";

/** @import {Explanation, Task} from "./types.js" */
/** @import {Child} from "./dom.js" */

const LATEST = "Latest attempt";

export class TaskView {
  settings = { attempt: LATEST };
  #path;
  /** @type {Polled<Task>} */
  #task;
  /** @type {Polled<Explanation>} */
  #why;
  /** @type {Map<number, Polled<Transcript>[]>} */
  #outputs = new Map();

  /** @param {string} id */
  constructor(id) {
    this.#path = `tasks/${encodeURIComponent(id)}`;
    this.#task = new Polled(async (last) => (last?.result ? last : get(this.#path)), 2000);
    this.#why = new Polled(() => get(`${this.#path}/why`), 2000);
  }

  sources() {
    const task = this.#task.value;
    // The reason is worth asking for even when the task cannot be read: its shard may be down.
    return [this.#task, ...(task?.result ? [] : [this.#why]), ...this.#output()];
  }

  render() {
    const task = this.#task.value;
    const why = task?.result ? undefined : this.#why.value;
    const reason = why && html("p", { class: "lead why" }, why.message);
    if (!task) {
      return [reason];
    }
    return [
      html(
        "div",
        { class: "columns" },
        card(
          `Task ${task.id}`,
          [badge(task.suspended ? "suspended" : task.state)],
          reason,
          facts(task),
        ),
        card("History", [], html("ol", { class: "history" }, events(task))),
      ),
      task.attempts > 0 && this.#outputCard(task),
    ];
  }

  /** The chosen attempt's standard output and error. */
  #output() {
    const attempts = this.#task.value?.attempts ?? 0;
    const attempt = Number(this.settings.attempt.replace(/\D/g, "")) || attempts;
    if (attempt > 0 && !this.#outputs.has(attempt)) {
      const streams = [
        new Transcript(this.#path, attempt, "stdout"),
        new Transcript(this.#path, attempt, "stderr"),
      ];
      this.#outputs.set(
        attempt,
        streams.map((transcript) => new Polled(() => transcript.readMore(), 1000)),
      );
    }
    return this.#outputs.get(attempt) ?? [];
  }

  /** @param {Task} task */
  #outputCard(task) {
    const [out, err] = this.#output().map((polled) => polled.value);
    const attempts = Array.from({ length: task.attempts }, (_, index) => `Attempt ${index + 1}`);
    const recorded = this.settings.attempt === LATEST ? task.result : undefined;
    const text = (out?.text ?? recorded?.output)?.replaceAll("\r\n", "\n");
    const errors = (err?.text ?? recorded?.stderr)?.replaceAll("\r\n", "\n");
    return card(
      "Output",
      [
        task.attempts > 1 &&
          choice("attempt", "Attempt", [LATEST, ...attempts], this.settings.attempt),
      ],
      text ? html("pre", { tabindex: 0 }, text) : !errors && note("Nothing printed."),
      !!errors && note("Standard error"),
      !!errors && html("pre", { tabindex: 0 }, errors),
      (out?.cut || err?.cut) &&
        note(`Part is left out. "allot logs ${task.id}" prints all that is kept.`),
    );
  }
}

/** @param {Task} task */
function facts({ lane, key, job, request, result }) {
  const known = Object.entries({
    Lane: lane,
    Key: key,
    Job: job,
    Command: request?.command && JSON.stringify(request.command),
    "Exit code": result?.exit_code,
    Host: result?.host,
    Suspended: result?.suspended_ms ? duration(result.suspended_ms) : undefined,
    Charged: result && slotTime(result.charged_ms),
  }).filter(([, value]) => value !== undefined);
  return html(
    "dl",
    {},
    known.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]),
  );
}

/**
 * Only the attempt that gave the result has its times recorded.
 *
 * @param {Task} task
 */
function events(task) {
  const { result } = task;
  const startedAtMs = result?.started_at_ms;
  const peers = task.peers ?? (result?.peer ? [result.peer] : []);
  const attempts = peers.map((peer, index) => {
    const title = `Attempt ${index + 1} on peer ${peer}`;
    const last = index === peers.length - 1;
    if (last && startedAtMs !== undefined) {
      const waited = duration(Math.max(0, startedAtMs - task.accepted_at_ms));
      return event(title, `${moment(startedAtMs)}, ${waited} after it was accepted`);
    }
    const going = task.suspended ? "Suspended" : "Running";
    return event(title, last && task.state === "running" ? going : "Failed, or lost its peer");
  });
  const accepted = event("Accepted", moment(task.accepted_at_ms));
  if (!result) {
    return [accepted, ...attempts, task.state === "waiting" && event("Waiting", "")];
  }
  const ran =
    startedAtMs === undefined ? "" : `, after ${duration(result.finished_at_ms - startedAtMs)}`;
  const ending = task.state[0].toUpperCase() + task.state.slice(1);
  const title = result.reason ? `${ending}: ${result.reason}` : ending;
  return [accepted, ...attempts, event(title, moment(result.finished_at_ms) + ran)];
}

/**
 * @param {string} title
 * @param {Child} detail
 */
function event(title, detail) {
  return html("li", {}, html("b", {}, title), html("small", {}, detail));
}
