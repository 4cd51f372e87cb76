// How long tasks waited to start, over the chosen period.

import { query } from "./address.js";
import { barChart, legend } from "./charts.js";
import { counted, duration, moment } from "./format.js";
import { chosenPeriod } from "./lane-chart.js";
import { absence, asOf, card, leftOut, note } from "./parts.js";

/** @import {Waits} from "./types.js" */
/** @import {Source, Sources} from "./sources.js" */

/**
 * @param {Sources} sources
 * @param {string} [lane]
 * @returns {Source<Waits>}
 */
export function readWaits(sources, lane) {
  const { since, everyMs } = chosenPeriod();
  return sources.read(`waits?${query({ since, lane })}`, { everyMs });
}

/** @param {Source<Waits>} waits */
export function waitCard(waits) {
  return card(
    "Waits to start",
    [asOf(waits), note(chosenPeriod().title)],
    waits.value ? chart(waits.value) : absence(waits),
    leftOut(waits.value?.unreachable_shards),
  );
}

/** @param {Waits} waits they are powers of two, from 1 ms to days, so the scale counts doublings */
function chart({ history, unreachable_shards: unreachable }) {
  if (!history?.steps.some((step) => step.starts > 0)) {
    return [unreachable.length === 0 && note("No start was timed in this period.")];
  }
  const { from_ms: fromMs, step_ms: stepMs, steps } = history;
  /** @param {number} ms */
  const height = (ms) => (ms > 0 ? Math.log2(ms) + 1 : 0);
  const top = 2 * Math.ceil(Math.max(...steps.map((step) => height(step.p99_ms ?? 0))) / 2);
  const bars = steps.map(({ starts, p50_ms: p50 = 0, p99_ms: p99 = 0 }, step) => ({
    low: height(p50) / top,
    high: height(p99) / top,
    hint: `${moment(fromMs + step * stepMs)}: ${counted(starts, "start")}, p50 ≤ ${duration(p50)}, p99 ≤ ${duration(p99)}`,
  }));
  const marks = [duration(2 ** (top - 1)), duration(2 ** (top / 2 - 1)), "0"];
  return [
    barChart("start waits, over time", bars, marks, fromMs, fromMs + steps.length * stepMs),
    legend([
      { name: "half started within (p50)", colour: "bar-low" },
      { name: "99% started within (p99)", colour: "bar-high" },
    ]),
    note("The scale is logarithmic."),
  ];
}
