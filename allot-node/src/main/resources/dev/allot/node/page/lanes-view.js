// The weight tree: what each lane is due and receives, its backlog and its start wait.

import { get, Polled } from "./api.js";
import { html } from "./dom.js";
import { amount, counted } from "./format.js";
import { chartedLanes, historyChart } from "./lane-chart.js";
import { laneColumns } from "./lane-columns.js";
import { buildTree, everyLane, receivedOfDue } from "./lane-tree.js";
import { card, choice, filterBox, leftOut, matcher, note, table } from "./parts.js";

/** @import {Lanes, Status, Usage, Waits} from "./types.js" */
/** @import {Row} from "./lane-columns.js" */
/** @import {Lane} from "./lane-tree.js" */

const MAX_ROWS = 300;
const BORROWERS_NAMED = 3;
/** A tree with more rows than this starts with its groups folded. */
const UNFOLDED_ROWS = 40;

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

/** @param {Status} status */
function borrowed({ borrowers }) {
  const named = borrowers
    .slice(0, BORROWERS_NAMED)
    .map(({ lane, slots }) => `${lane} is ${amount(slots)} slots over its share`);
  const unnamed = borrowers.length - named.length;
  const all = unnamed > 0 ? [...named, `and ${counted(unnamed, "more lane")}`] : named;
  return (
    all.length > 0 &&
    html("p", { class: "note warn" }, `A lane waits for its share, while ${all.join("; ")}.`)
  );
}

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
        usage && roots.length > 0 ? historyChart(charted, usage) : note("No figures yet."),
      ),
      card(
        "Weight tree",
        tools,
        borrowed(status),
        table(laneColumns(charted, this.settings.period), rows, MAX_ROWS),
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
    const filter = this.settings["lane-filter"].trim();
    const order = ORDERS[this.settings["lane-order"]];
    /** @param {Lane} lane an unknown figure may be the largest, so it comes first */
    const rank = (lane) => (Number.isNaN(order(lane)) ? Number.MAX_VALUE : order(lane));
    /** @param {Lane[]} lanes */
    const sorted = (lanes) => lanes.toSorted((one, other) => rank(other) - rank(one));
    const all = everyLane(roots);
    if (filter) {
      const matches = matcher(filter);
      const found = all.filter((lane) => matches(lane.path));
      return sorted(found).map((lane) => ({ lane, depth: -1, open: false, name: lane.path }));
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
