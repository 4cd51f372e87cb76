// The weight tree: what each lane is due and receives, its backlog and its start wait.

import { chosen, setting } from "./address.js";
import { chartedLanes, historyCard, readUsage } from "./lane-chart.js";
import { laneColumns } from "./lane-columns.js";
import { buildTree, everyLane, slotsLacked } from "./lane-tree.js";
import {
  absence,
  asOf,
  card,
  choice,
  filterBox,
  leftOut,
  matcher,
  note,
  table,
  unanswered,
  withCode,
} from "./parts.js";
import { standing } from "./standing.js";
import { readWaits, waitCard } from "./wait-chart.js";

/** @import {View} from "./types.js" */
/** @import {Row} from "./lane-columns.js" */
/** @import {Lane} from "./lane-tree.js" */

const FIRST_ROWS = 200;
/** A tree with more rows than this starts with its groups folded. */
const UNFOLDED_ROWS = 40;

/** @type {Record<string, {title: string, rank?: (lane: Lane) => number}>} */
const ORDERS = {
  tree: { title: "Tree order" },
  slots: { title: "Most slots", rank: (lane) => lane.running },
  behind: { title: "Furthest behind", rank: behind },
  slowed: { title: "Most slowed", rank: (lane) => lane.slowed + lane.suspended },
  backlog: { title: "Longest backlog", rank: (lane) => lane.waiting },
  wait: { title: "Longest wait", rank: longestWaitMs },
};

/**
 * It goes by the period, as any lane lacks all of its due for an instant, between two tasks.
 *
 * @param {Lane} lane one that has nothing waiting and is not slowed misses nothing now, so it comes later
 */
function behind(lane) {
  const slots = slotsLacked(lane);
  return lane.waiting === 0 && !lane.slowed ? -1 / (1 + slots) : slots;
}

/** @param {Lane} lane if none of its waiting tasks has started lately, its wait is not known */
function longestWaitMs({ waits, waiting }) {
  return waits?.p99_ms ?? (waiting === 0 ? 0 : NaN);
}

/** @type {View} */
export function lanesView(sources, pool) {
  if (!pool) {
    return [card("Weight tree", [], unanswered())];
  }
  const { usage, period } = readUsage(sources);
  const waits = readWaits(sources);
  const roots = buildTree(pool, usage.value, waits.value);
  const charted = chartedLanes(roots);
  return [
    historyCard(charted, usage, pool.status.slots),
    card(
      "Weight tree",
      [
        asOf(pool.source, pool.tree, usage, waits),
        filterBox("filter", "Filter lanes"),
        choice("order", "Order", ORDERS),
      ],
      standing(pool, undefined, roots),
      pool.tree.value || pool.tree.failure
        ? table(
            "lane",
            laneColumns(charted, period, chosen("order", ORDERS) === "behind"),
            rows(roots),
            {
              key: ({ lane }) => `${lane.path} ${lane.earlier}`,
              first: FIRST_ROWS,
              none: "No lane matches.",
            },
          )
        : absence(pool.tree),
      leftOut(waits.value?.unreachable_shards),
      !!pool.tree.value &&
        !pool.tree.value.partial &&
        note(
          ...withCode(
            "An admin changes weights in the lane file, and runs `allot lanes apply FILE`.",
          ),
        ),
    ),
    waitCard(waits),
  ];
}

/**
 * An order ranks the leaves of all groups together, as a group's sum would hide its worst lane.
 *
 * @param {Lane[]} roots
 * @returns {Row[]}
 */
function rows(roots) {
  const { rank } = ORDERS[chosen("order", ORDERS)];
  const all = everyLane(roots);
  if (!rank && !setting("filter").trim()) {
    return treeRows(roots, 0, "", all.length <= UNFOLDED_ROWS);
  }
  const matches = matcher("filter");
  /** @param {Lane} lane an unknown figure may be the largest, so it comes first */
  const size = (lane) => (Number.isNaN(rank?.(lane)) ? Number.MAX_VALUE : (rank?.(lane) ?? 0));
  return all
    .filter((lane) => matches(lane.path) && !(rank && lane.children.length > 0))
    .sort((one, other) => size(other) - size(one))
    .map((lane) => ({ lane, depth: -1, open: false, name: lane.path }));
}

/**
 * @param {Lane[]} lanes
 * @param {number} depth
 * @param {string} prefix
 * @param {boolean} unfolded
 * @returns {Row[]}
 */
function treeRows(lanes, depth, prefix, unfolded) {
  return lanes.flatMap((lane) => {
    const wish = setting(`open:${lane.path}`);
    const open = wish ? wish === "yes" : unfolded || (depth === 0 && lanes.length === 1);
    const below = open ? treeRows(lane.children, depth + 1, `${lane.path}/`, unfolded) : [];
    return [{ lane, depth, open, name: lane.path.slice(prefix.length) || "its own" }, ...below];
  });
}
