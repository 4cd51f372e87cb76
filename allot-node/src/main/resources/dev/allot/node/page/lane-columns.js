// The columns of the weight tree's table.

import { gauge, sparkline } from "./charts.js";
import { html } from "./dom.js";
import { amount, duration, percent, sum } from "./format.js";
import { colourOf } from "./lane-chart.js";
import { receivedOfDue } from "./lane-tree.js";
import { badge } from "./parts.js";

/** @import {Charted} from "./lane-chart.js" */
/** @import {Lane} from "./lane-tree.js" */
/** @import {Column} from "./parts.js" */

/**
 * @typedef {{lane: Lane, depth: number, open: boolean, name: string}} Row
 *   `depth` is -1 in a flat list.
 */

/**
 * @param {Charted} charted
 * @param {string} period
 * @returns {Column<Row>[]}
 */
export function laneColumns(charted, period) {
  /** @type {(lane: Lane, drawing: Element) => Element} */
  const tinted = (lane, drawing) => html("div", { class: colourOf(charted, lane) }, drawing);
  return [
    { title: "Lane", class: "lane", cell: nameCell },
    { title: "Weight", class: "number", cell: ({ lane }) => lane.node?.weight ?? "–" },
    {
      title: "Now",
      hint: "The bar is slots in use; the mark is slots due",
      class: "drawing",
      cell: ({ lane }) =>
        Number.isNaN(lane.running) ? "" : tinted(lane, gauge(lane.running, lane.due)),
    },
    { title: "Running", class: "number", cell: ({ lane }) => amount(lane.running) },
    { title: "Due", class: "number", cell: ({ lane }) => amount(lane.due) },
    {
      title: "Suspended",
      hint: "Slots of tasks that have given way, and will go on",
      class: "number",
      cell: ({ lane }) => amount(lane.suspended),
    },
    {
      title: period,
      hint: "The area is slots received; the line is slots due",
      class: "drawing",
      cell: ({ lane }) => tinted(lane, sparkline(lane.history.received, lane.history.due)),
    },
    { title: "Of due", hint: "Slot-time received, of that due", class: "number", cell: shareCell },
    {
      title: "Backlog",
      hint: "Tasks that have not started",
      class: "number",
      cell: ({ lane }) => amount(lane.waiting),
    },
    waitColumn("Wait p50", "p50_ms"),
    waitColumn("Wait p99", "p99_ms"),
  ];
}

/** @param {Row} row */
function nameCell({ lane, depth, open, name }) {
  const label =
    lane.children.length > 0 && depth >= 0
      ? html("button", { class: "fold", value: lane.path, "aria-expanded": String(open) }, name)
      : html("span", { class: "leaf" }, name);
  return [
    ...Array.from({ length: depth }, () => html("span", { class: "indent" })),
    label,
    lane.node?.paused && badge("paused"),
    lane.node?.cap !== undefined && badge(`cap ${amount(lane.node.cap)}`, "plain"),
    !lane.node && badge("closed", "plain"),
  ];
}

/** @param {Row} row */
function shareCell({ lane }) {
  if (lane.partial) {
    return "unknown";
  }
  const text = percent(sum(lane.history.received), sum(lane.history.due));
  return html("span", { class: receivedOfDue(lane) < 0.95 && "warn" }, text);
}

/**
 * @param {string} title
 * @param {"p50_ms" | "p99_ms"} field
 * @returns {Column<Row>}
 */
function waitColumn(title, field) {
  return {
    title,
    hint: "From acceptance to first claim, for tasks started in the last 5 to 10 minutes",
    class: "number",
    cell: ({ lane }) => (lane.waits ? `≤ ${duration(lane.waits[field])}` : "–"),
  };
}
