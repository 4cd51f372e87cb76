// The chart of slots received over time, and the colour that it gives each lane.

import { chosen } from "./address.js";
import { get } from "./api.js";
import { legend, stackedChart } from "./charts.js";
import { few, slotTime, sum } from "./format.js";
import { received, total, within } from "./lane-tree.js";
import { absence, asOf, card, choice, leftOut, note } from "./parts.js";

/** @import {Usage} from "./types.js" */
/** @import {Lane} from "./lane-tree.js" */
/** @import {Source, Sources} from "./sources.js" */

/** @typedef {{coloured: Lane[], rest: Lane[]}} Charted */

const COLOURS = 7;
/** An empty chart is read again this soon, so that a pool's first work shows as it begins. */
const EMPTY_EVERY_MS = 3000;

/** @type {Record<string, {title: string, everyMs: number}>} */
const PERIODS = {
  "10m": { title: "Last 10 minutes", everyMs: 10_000 },
  "1h": { title: "Last hour", everyMs: 60_000 },
  "1d": { title: "Last day", everyMs: 600_000 },
};

/**
 * The last step lasts until each shard is asked. After a slow read it would overstate, so it goes.
 *
 * @param {string} path
 * @returns {Promise<Usage>}
 */
async function loadUsage(path) {
  const startedAtMs = performance.now();
  /** @type {Usage} */
  const usage = await get(path);
  if (performance.now() - startedAtMs > usage.step_ms / 50) {
    usage.lanes.forEach((lane) => [lane.due_ms.pop(), lane.received_ms.pop()]);
  }
  return usage;
}

export function chosenPeriod() {
  const since = chosen("period", PERIODS);
  return { since, ...PERIODS[since] };
}

/** @param {Sources} sources */
export function readUsage(sources) {
  const { since, title, everyMs } = chosenPeriod();
  const path = `usage?since=${since}&steps=60`;
  const usage = sources.read(path, {
    load: () => loadUsage(path),
    everyMs: ({ lanes }) =>
      lanes.some((lane) => lane.received_ms.some(Boolean)) ? everyMs : EMPTY_EVERY_MS,
  });
  return { usage, period: title };
}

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
  const rest = lanes.toSorted((one, other) => received(other) - received(one)).slice(COLOURS);
  return { coloured: lanes.filter((lane) => !rest.includes(lane)), rest };
}

/**
 * @param {Charted} charted
 * @param {Source<Usage>} usage
 * @param {number} slots the pool's
 */
export function historyCard(charted, usage, slots) {
  return card(
    "Slots received",
    [asOf(usage), choice("period", "Period", PERIODS)],
    usage.value ? historyChart(charted, usage.value) : absence(usage),
    total([...charted.coloured, ...charted.rest]).history.received.some(
      (some) => some > 1.02 * slots,
    ) &&
      note(
        "This passes the pool's present size. Either the pool has shrunk, or slowed tasks mostly waited, lost nothing, and so count as receiving all their slots.",
      ),
    usage.value && losses(charted, usage.value),
    leftOut(usage.value?.unreachable_shards),
  );
}

/**
 * @param {Charted} charted
 * @param {Usage} usage
 */
function losses({ coloured, rest }, usage) {
  /** @param {(lane: Usage["lanes"][number]) => number} msOf */
  const amounts = (msOf) =>
    usage.lanes
      .map((each) => ({ lane: each.lane, ms: msOf(each) }))
      .filter(
        ({ lane, ms }) => ms > 0 && [...coloured, ...rest].some(({ path }) => within(lane, path)),
      )
      .sort((one, other) => other.ms - one.ms)
      .map(({ lane, ms }) => `${slotTime(ms)} of ${lane}`);
  const evicted = amounts(({ evicted_ms = [] }) => sum(evicted_ms));
  const lost = amounts(({ lost_ms = [] }) => sum(lost_ms));
  return [
    evicted.length > 0 && note(`Evictions threw away ${few(evicted)}, at no charge.`),
    lost.length > 0 &&
      note(
        `Work that was lost, as with a dead peer or by eviction, is refunded and does not count as received: about ${few(lost)}.`,
      ),
  ];
}

/**
 * @param {Charted} charted
 * @param {Usage} usage
 */
function historyChart({ coloured, rest }, usage) {
  if (![...coloured, ...rest].some((lane) => received(lane) + sum(lane.history.due) > 0)) {
    return [usage.unreachable_shards.length === 0 && note("Nothing has run in this period.")];
  }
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
  ];
}

/**
 * The class of the colour in which the chart shows a lane, or the group that holds it.
 *
 * @param {Charted} charted
 * @param {Lane} lane
 */
export function colourOf({ coloured }, lane) {
  const index = coloured.findIndex(({ path }) => within(lane.path, path));
  return `colour-${index < 0 ? "rest" : index}`;
}
