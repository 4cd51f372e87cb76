// The weight tree: what each lane is due and receives, its backlog and its start wait.

import { get, Polled } from "./api.js";
import { gauge, legend, sparkline, stackedChart } from "./charts.js";
import { html } from "./dom.js";
import { amount, duration, percent, sum } from "./format.js";
import { buildTree, total } from "./lane-tree.js";
import { badge, card, choice, filterBox, leftOut, note, table } from "./parts.js";

/** @import {Lanes, Status, Usage, Waits} from "./types.js" */
/** @import {Lane} from "./lane-tree.js" */
/** @import {Column} from "./parts.js" */
/** @typedef {{lane: Lane, depth: number, open: boolean, name: string}} Row */

const MAX_ROWS = 300;
/** A tree with more rows than this starts with its groups folded. */
const UNFOLDED_ROWS = 40;
const COLOURS = 7;

/** @type {Record<string, {since: string, everyMs: number}>} */
const PERIODS = {
  "Last 10 minutes": { since: "10m", everyMs: 20_000 },
  "Last hour": { since: "1h", everyMs: 60_000 },
  "Last day": { since: "1d", everyMs: 600_000 },
};

/** @type {Record<string, (lane: Lane) => number>} */
const ORDERS = {
  "Tree order": () => 0,
  "Most slots": (lane) => lane.running,
  "Furthest behind": (lane) => 1 - receivedOfDue(lane),
  "Longest backlog": (lane) => lane.waiting,
  "Longest wait": (lane) => lane.waits?.p99_ms ?? 0,
};

export class LanesView {
  settings = { "lane-filter": "", "lane-order": "Tree order", period: "Last hour" };
  /** @type {Map<string, boolean>} */
  #unfolded = new Map();
  /** @type {Polled<Lanes>} */
  #tree = new Polled(() => get("lanes"), 30_000);
  /** @type {Polled<Waits>} */
  #waits = new Polled(() => get("waits"), 10_000);
  /** @type {Record<string, Polled<Usage>>} */
  #usage = Object.fromEntries(
    Object.entries(PERIODS).map(([name, { since, everyMs }]) => [
      name,
      new Polled(() => get(`usage?since=${since}&steps=60`), everyMs),
    ]),
  );

  sources() {
    return [this.#tree, this.#waits, this.#usage[this.settings.period]];
  }

  /** @param {HTMLButtonElement} button a group's, in the table */
  press(button) {
    this.#unfolded.set(button.value, button.ariaExpanded !== "true");
  }

  /** @param {Status} status */
  render(status) {
    if (!this.#tree.value) {
      return [];
    }
    const usage = this.#usage[this.settings.period].value;
    const roots = buildTree(this.#tree.value, status, usage, this.#waits.value);
    const charted = chartedLanes(roots);
    const tools = [
      filterBox("lane-filter", "Filter lanes", this.settings["lane-filter"]),
      choice("lane-order", "Order", Object.keys(ORDERS), this.settings["lane-order"]),
    ];
    const rows = this.#rows(roots);
    return [
      card(
        "Slots received",
        [choice("period", "Period", Object.keys(PERIODS), this.settings.period)],
        usage && roots.length > 0 ? history(charted, usage) : note("No figures yet."),
      ),
      card(
        "Weight tree",
        tools,
        table(columns(charted, this.settings.period), rows, MAX_ROWS),
        leftOut(this.#waits.value?.unreachable_shards ?? []),
      ),
    ];
  }

  /**
   * A filter gives a flat list, so that an order then ranks lanes of different groups together.
   *
   * @param {Lane[]} roots
   * @returns {Row[]}
   */
  #rows(roots) {
    const filter = this.settings["lane-filter"].trim().toLowerCase();
    const rank = ORDERS[this.settings["lane-order"]];
    /** @param {Lane[]} lanes */
    const sorted = (lanes) => lanes.toSorted((one, other) => rank(other) - rank(one));
    const all = everyLane(roots);
    if (filter) {
      return sorted(all.filter((lane) => lane.path.toLowerCase().includes(filter))).map((lane) => ({
        lane,
        depth: -1,
        open: false,
        name: lane.path,
      }));
    }
    /** @type {(lanes: Lane[], depth: number, parent: string) => Row[]} */
    const walk = (lanes, depth, parent) =>
      sorted(lanes).flatMap((lane) => {
        const onlyRoot = depth === 0 && roots.length === 1;
        const open = this.#unfolded.get(lane.path) ?? (onlyRoot || all.length <= UNFOLDED_ROWS);
        const below = open ? walk(lane.children, depth + 1, `${lane.path}/`) : [];
        return [{ lane, depth, open, name: lane.path.slice(parent.length) }, ...below];
      });
    return walk(roots, 0, "");
  }
}

/**
 * @param {Lane[]} lanes
 * @returns {Lane[]}
 */
function everyLane(lanes) {
  return lanes.flatMap((lane) => [lane, ...everyLane(lane.children)]);
}

/** @param {Lane} lane */
function receivedOfDue({ history }) {
  return sum(history.due) > 0 ? sum(history.received) / sum(history.due) : 1;
}

/**
 * The first level at which the tree divides: the lanes that get a colour, and the rest.
 *
 * @param {Lane[]} lanes
 * @returns {{coloured: Lane[], rest: Lane[]}}
 */
function chartedLanes(lanes) {
  if (lanes.length === 1 && lanes[0].children.length > 0) {
    return chartedLanes(lanes[0].children);
  }
  const rest = lanes
    .toSorted((one, other) => sum(other.history.received) - sum(one.history.received))
    .slice(COLOURS);
  return { coloured: lanes.filter((lane) => !rest.includes(lane)), rest };
}

/**
 * @param {ReturnType<typeof chartedLanes>} charted
 * @param {Usage} usage
 */
function history({ coloured, rest }, usage) {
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
 * @param {ReturnType<typeof chartedLanes>} charted
 * @param {string} period
 * @returns {Column<Row>[]}
 */
function columns({ coloured }, period) {
  /** @type {(lane: Lane, drawing: Element) => Element} */
  const tinted = (lane, drawing) => {
    const index = coloured.findIndex(({ path }) => `${lane.path}/`.startsWith(`${path}/`));
    return html("div", { class: `colour-${index < 0 ? "rest" : index}` }, drawing);
  };
  return [
    { title: "Lane", class: "lane", cell: nameCell },
    { title: "Weight", class: "number", cell: ({ lane }) => lane.node?.weight ?? "–" },
    {
      title: "Now",
      hint: "The bar is slots in use; the mark is slots due",
      class: "drawing",
      cell: ({ lane }) => tinted(lane, gauge(lane.running, lane.due)),
    },
    { title: "Running", class: "number", cell: ({ lane }) => amount(lane.running) },
    { title: "Due", class: "number", cell: ({ lane }) => amount(lane.due) },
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
