// What finished tasks were charged over days or months, by lane, job or submitter.

import { chosen } from "./address.js";
import { amount, duration, percent, slotTime, sum } from "./format.js";
import * as parts from "./parts.js";

/** @import {Charges, View} from "./types.js" */
/** @import {Column} from "./parts.js" */
/** @import {Source} from "./sources.js" */

/** @typedef {Charges["rows"][number]} Row */

const FIRST_ROWS = 50;

/** @type {Record<string, {title: string, column?: Column<Row>}>} */
const GROUPINGS = {
  lane: { title: "By lane" },
  job: {
    title: "By job",
    column: { title: "Job", class: "words", cell: (row) => parts.jobLink(row) || "other tasks" },
  },
  submitter: {
    title: "By submitter",
    column: { title: "Submitter", class: "words", cell: (row) => row.submitter || "unknown" },
  },
};

const PERIODS = {
  "7d": { title: "Last 7 days" },
  "30d": { title: "Last 30 days" },
  "365d": { title: "Last year" },
};

/** @type {View} */
export function usageView(sources) {
  const by = chosen("by", GROUPINGS);
  const path = `charges?by=${by}&since=${chosen("period", PERIODS)}`;
  /** @type {Source<Charges>} */
  const source = sources.read(path, { everyMs: 30_000 });
  const tools = [
    parts.asOf(source),
    parts.filterBox("filter", "Filter rows"),
    parts.choice("by", "Grouping", GROUPINGS),
    parts.choice("period", "Period", PERIODS),
  ];
  const { rows, unreachable_shards: unreachable = [] } = source.value ?? {};
  return [
    parts.card(
      "Charged for finished tasks",
      tools,
      rows && (rows.length > 0 || unreachable.length === 0)
        ? charges(rows, GROUPINGS[by].column)
        : parts.absence(source),
      parts.leftOut(unreachable),
    ),
  ];
}

/**
 * @param {Row[]} rows
 * @param {Column<Row>} [first]
 */
function charges(rows, first) {
  const allMs = sum(rows.map((row) => row.charged_ms));
  /** @param {Row} row */
  const key = ({ lane, job = "", submitter = "" }) => `${lane} ${job}${submitter}`;
  const matches = parts.matcher("filter");
  /** @type {Column<Row>[]} */
  const columns = [
    ...(first ? [first] : []),
    { title: "Lane", class: "words", cell: (row) => parts.laneLink(row.lane) },
    { title: "Charged", class: "number", cell: (row) => slotTime(row.charged_ms) },
    { title: "Of all", class: "number", cell: (row) => percent(row.charged_ms, allMs) },
    { title: "Tasks", class: "number", cell: (row) => amount(row.tasks) },
    { title: "CPU time", class: "number", cell: (row) => duration(row.cpu_ms) },
  ];
  const found = rows.filter((row) => matches(key(row)));
  return parts.table("charge", columns, found, { key, first: FIRST_ROWS });
}
