// Small SVG drawings. Sizes are attributes, as the page's policy allows no inline style.

import { html, svg } from "./dom.js";
import { amount, timeOfDay } from "./format.js";

/** Every drawing is made on a square of this side, and stretched to fit. */
const SIDE = 100;

/**
 * @param {string} kind
 * @param {string} label
 * @param {Element[]} shapes
 */
function drawing(kind, label, shapes) {
  const frame = { viewBox: `0 0 ${SIDE} ${SIDE}`, preserveAspectRatio: "none" };
  return svg("svg", { class: kind, role: "img", "aria-label": label, ...frame }, shapes);
}

/**
 * @param {number[]} values
 * @param {number} top
 */
function points(values, top) {
  return values.map((value, step) => {
    const x = (SIDE * step) / Math.max(1, values.length - 1);
    const y = SIDE - (SIDE * Math.max(0, value)) / top;
    return `${x.toFixed(1)},${y.toFixed(1)}`;
  });
}

/**
 * A bar for what a lane has, with a mark at what it is due. Each has its own scale, as one lane may be due a
 * thousand times as much as another.
 *
 * @param {number} running
 * @param {number} due
 */
export function gauge(running, due) {
  const full = Math.max(1, running, 1.5 * due);
  const mark = (SIDE * due) / full;
  return drawing("gauge", `${amount(running)} slots of ${amount(due)} due`, [
    svg("rect", { class: "track", y: 25, width: SIDE, height: 50 }),
    svg("rect", { class: "received", y: 25, width: (SIDE * running) / full, height: 50 }),
    svg("line", { class: "due", x1: mark, x2: mark, y2: due > 0 ? SIDE : 0 }),
  ]);
}

/**
 * @param {number[]} received
 * @param {number[]} due
 */
export function sparkline(received, due) {
  const top = 1.05 * Math.max(1, ...received, ...due);
  const area = [`0,${SIDE}`, ...points(received, top), `${SIDE},${SIDE}`];
  return drawing("sparkline", "received against due, over time", [
    svg("polygon", { class: "received", points: area.join(" ") }),
    svg("polyline", { class: "due", points: points(due, top).join(" ") }),
  ]);
}

/** @typedef {{name: string, colour: string}} Series */

/** @param {Series[]} series */
export function legend(series) {
  const items = series.map(({ name, colour }) =>
    html("li", {}, html("i", { class: colour }), name),
  );
  return html("ul", { class: "legend" }, items);
}

/**
 * One bar, cut in proportion to its parts.
 *
 * @param {(Series & {value: number})[]} parts
 * @param {number} whole
 */
export function splitBar(parts, whole) {
  let x = 0;
  const shapes = parts.map(({ colour, value }) => {
    const width = (SIDE * Math.max(0, value)) / Math.max(1, whole);
    x += width;
    return svg("rect", { class: colour, x: x - width, width, height: SIDE });
  });
  return drawing("split", parts.map((part) => part.name).join(", "), shapes);
}

/**
 * Stacks the slots that each series received, and draws over them the stack that was due.
 *
 * @param {(Series & {received: number[], due: number[]})[]} series at least one
 * @param {number} fromMs
 * @param {number} toMs
 */
export function stackedChart(series, fromMs, toMs) {
  const received = runningTotals(series.map((each) => each.received));
  const due = runningTotals(series.map((each) => each.due));
  const top = axisTop(Math.max(1, ...received.flat(), ...due.flat()));
  const areas = series.map(({ name, colour }, index) => {
    const outline = [
      ...points(received[index + 1], top),
      ...points(received[index], top).reverse(),
    ];
    return svg("polygon", { class: colour, points: outline.join(" ") }, svg("title", {}, name));
  });
  const lines = due
    .slice(1)
    .map((values) => svg("polyline", { class: "due", points: points(values, top).join(" ") }));
  const plot = drawing("stack", "slots received and due, over time", [...areas, ...lines]);
  return withAxes(plot, [top, top / 2, 0].map(amount), fromMs, toMs);
}

/**
 * @param {string} label
 * @param {{low: number, high: number, hint: string}[]} bars with two heights, from 0 to 1
 * @param {string[]} marks from the top down
 * @param {number} fromMs
 * @param {number} toMs
 */
export function barChart(label, bars, marks, fromMs, toMs) {
  const pitch = SIDE / bars.length;
  const shapes = bars.flatMap(({ low, high, hint }, index) => {
    const place = { x: (index + 0.1) * pitch, width: 0.8 * pitch };
    /** @type {(colour: string, part: number) => Element} */
    const bar = (colour, part) =>
      svg("rect", { class: colour, ...place, y: SIDE * (1 - part), height: SIDE * part });
    return high > 0
      ? svg("g", {}, svg("title", {}, hint), bar("bar-high", high), bar("bar-low", low))
      : [];
  });
  return withAxes(drawing("bars", label, shapes), marks, fromMs, toMs);
}

/**
 * @param {Element} plot
 * @param {string[]} marks from the top down
 * @param {number} fromMs
 * @param {number} toMs
 */
function withAxes(plot, marks, fromMs, toMs) {
  const values = marks.map((mark) => html("span", {}, mark));
  const times = [0, 0.25, 0.5, 0.75, 1].map((part) =>
    html("span", {}, timeOfDay(fromMs + part * (toMs - fromMs))),
  );
  return html(
    "div",
    { class: "chart" },
    html("div", { class: "axis values" }, values),
    plot,
    html("div", { class: "axis times" }, times),
  );
}

/**
 * A row of zeros, and then each row added to those before it.
 *
 * @param {number[][]} rows
 */
function runningTotals(rows) {
  const totals = [rows[0].map(() => 0)];
  rows.forEach((row, index) =>
    totals.push(row.map((value, step) => totals[index][step] + Math.max(0, value))),
  );
  return totals;
}

/** @param {number} highest */
function axisTop(highest) {
  const step = 10 ** Math.floor(Math.log10(highest)) / 2;
  return Math.ceil(highest / step) * step;
}
