// The columns of the weight tree's table.

import { gauge, sparkline } from "./charts.js";
import { html } from "./dom.js";
import { amount, counted, duration, percent, sum } from "./format.js";
import { colourOf } from "./lane-chart.js";
import { received, receivedOfDue, slotsLacked } from "./lane-tree.js";
import { badge, laneLink } from "./parts.js";
import { heldBy } from "./standing.js";

/** @import {Charted} from "./lane-chart.js" */
/** @import {Lane} from "./lane-tree.js" */
/** @import {Column} from "./parts.js" */

/**
 * @typedef {{lane: Lane, depth: number, open: boolean, name: string}} Row
 *   `depth` is -1 in a flat list.
 */

/** @type {Column<Row>} */
const LACKED = {
  title: "Slots lacked",
  hint: "On average over the period",
  class: "number",
  cell: ({ lane }) => amount(slotsLacked(lane)),
};

/**
 * @param {Charted} charted
 * @param {string} period
 * @param {boolean} byLack whether the lanes are ranked by the slots that they lacked
 * @returns {Column<Row>[]}
 */
export function laneColumns(charted, period, byLack) {
  /** @type {(lane: Lane, drawing: Element) => Element} */
  const tinted = (lane, drawing) => html("div", { class: colourOf(charted, lane) }, drawing);
  return [
    { title: "Lane", class: "lane", cell: nameCell },
    {
      title: "Weight",
      class: "number extra",
      cell: ({ lane }) => lane.node?.weight ?? (lane.gone ? "–" : "unknown"),
    },
    {
      title: "Now",
      hint: "The bar is slots in use; the mark is slots due",
      class: "drawing extra",
      cell: ({ lane }) =>
        Number.isNaN(lane.running) ? "" : tinted(lane, gauge(lane.running, lane.due)),
    },
    { title: "Slots in use", class: "number", cell: ({ lane }) => amount(lane.running) },
    { title: "Slots due", class: "number", cell: ({ lane }) => amount(lane.due) },
    { title: "Tasks waiting", class: "number", cell: ({ lane }) => amount(lane.waiting) },
    {
      title: period,
      hint: "The area is slots received; the line is slots due",
      class: "drawing extra",
      cell: ({ lane }) =>
        !lane.partial && tinted(lane, sparkline(lane.history.received, lane.history.due)),
    },
    { title: "Of due", hint: "Slot-time received, of that due", class: "number", cell: shareCell },
    ...(byLack ? [LACKED] : []),
    { ...waitColumn("Wait p50", "p50_ms"), class: "number extra" },
    waitColumn("Wait p99", "p99_ms"),
  ];
}

/** @param {Row} row */
function nameCell({ lane, depth, open, name }) {
  const fold = {
    class: "fold",
    name: `open:${lane.path}`,
    value: open ? "no" : "yes",
    "aria-label": `Lanes under ${lane.path}`,
    "aria-expanded": String(open),
  };
  const group = lane.children.length > 0;
  return html(
    "div",
    { class: group && "group" },
    Array.from({ length: depth }, () => html("span", { class: "indent" })),
    depth >= 0 && (group ? html("button", fold) : html("span", { class: "indent" })),
    html("span", { class: "name" }, laneLink(lane.path, name), laneBadges(lane)),
  );
}

/** @param {Lane} lane */
export function laneBadges({ node, paused, gone, earlier, slowed, suspended, status }) {
  const cause = status && heldBy(status);
  return [
    paused && badge("paused"),
    node?.cap !== undefined && badge(`cap ${amount(node.cap)}`, "plain"),
    node?.suspend === false && badge("never slowed", "plain"),
    node?.preemptible === true && badge("preemptible", "plain"),
    gone && badge(earlier ? "sent before it had lanes" : "removed", "plain"),
    slowed > 0 && badge(`slowed by ${counted(slowed, "slot")}`, "slowed"),
    suspended > 0 && badge(`${counted(suspended, "slot")} suspended`, "suspended"),
    cause && badge(`held back by ${cause}`, "waiting"),
  ];
}

/** @param {Row} row */
function shareCell({ lane }) {
  if (lane.partial) {
    return "unknown";
  }
  const text = percent(received(lane), sum(lane.history.due));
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
    hint: "From submission to start, for tasks started in the chosen period",
    class: "number wait",
    cell: ({ lane }) => (lane.waits ? `≤ ${duration(lane.waits[field])}` : "–"),
  };
}
