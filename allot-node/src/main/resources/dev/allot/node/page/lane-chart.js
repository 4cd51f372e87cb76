// The chart of slots received over time, and the colour that it gives each lane.

import { legend, stackedChart } from "./charts.js";
import { sum } from "./format.js";
import { total } from "./lane-tree.js";
import { leftOut } from "./parts.js";

/** @import {Usage} from "./types.js" */
/** @import {Lane} from "./lane-tree.js" */

/** @typedef {{coloured: Lane[], rest: Lane[]}} Charted */

const COLOURS = 7;

/**
 * The first level at which the tree divides: the lanes that get a colour, and the rest.
 *
 * @param {Lane[]} lanes
 * @returns {Charted}
 */
export function chartedLanes(lanes) {
  if (lanes.length === 1 && lanes[0].children.length > 0) {
    return chartedLanes(lanes[0].children);
  }
  const rest = lanes
    .toSorted((one, other) => sum(other.history.received) - sum(one.history.received))
    .slice(COLOURS);
  return { coloured: lanes.filter((lane) => !rest.includes(lane)), rest };
}

/**
 * @param {Charted} charted
 * @param {Usage} usage
 */
export function historyChart({ coloured, rest }, usage) {
  const series = coloured.map((lane, index) => ({
    name: lane.path,
    colour: `colour-${index}`,
    ...lane.history,
  }));
  if (rest.length > 0) {
    series.push({ name: `${rest.length} more`, colour: "colour-rest", ...total(rest).history });
  }
  const toMs = usage.from_ms + usage.step_ms * series[0].due.length;
  return [
    stackedChart(series, usage.from_ms, toMs),
    legend([...series, { name: "due", colour: "due" }]),
    leftOut(usage.unreachable_shards),
  ];
}

/**
 * The class of the colour in which the chart shows a lane, or the group that holds it.
 *
 * @param {Charted} charted
 * @param {Lane} lane
 */
export function colourOf({ coloured }, lane) {
  const index = coloured.findIndex(({ path }) => `${lane.path}/`.startsWith(`${path}/`));
  return `colour-${index < 0 ? "rest" : index}`;
}
