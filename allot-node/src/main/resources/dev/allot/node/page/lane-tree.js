// Joins the weight tree with the lanes' figures, and sums them for each group.

import { sum } from "./format.js";

/** @import {LaneNode, Lanes, LaneWaits, Status, Usage, Waits} from "./types.js" */

/**
 * @typedef {object} Load The present figures are NaN while a shard is out of reach.
 * @property {number} running
 * @property {number} due
 * @property {number} waiting
 * @property {number} suspended
 * @property {{received: number[], due: number[]}} history mean slots in each step
 * @property {boolean} partial the history lacks a shard
 */

/**
 * @typedef {Load & {path: string, node?: LaneNode, waits?: LaneWaits, children: Lane[]}} Lane
 *   `node` is missing for a lane that has left the tree but still has tasks.
 */

/**
 * The largest subtrees whose every leaf has figures. A team's token gets only its own.
 *
 * @param {Lanes} tree
 * @param {Status} status
 * @param {Usage | undefined} usage
 * @param {Waits | undefined} waits
 * @returns {Lane[]}
 */
export function buildTree(tree, status, usage, waits) {
  const unplaced = leafLoads(status, usage);
  const waitsOf = new Map(waits?.lanes.map((lane) => [lane.lane, lane]));

  /**
   * @param {string} path
   * @param {LaneNode} node
   * @returns {{whole: boolean, lanes: Lane[]}}
   */
  function visit(path, node) {
    const below = Object.entries(node.lanes ?? {}).map(([name, child]) =>
      visit(`${path}/${name}`, child),
    );
    const children = below.flatMap((child) => child.lanes);
    const load = below.length > 0 ? total(children) : unplaced.get(path);
    if (!load || !below.every((child) => child.whole)) {
      return { whole: false, lanes: children };
    }
    if (below.length === 0) {
      unplaced.delete(path);
    }
    return { whole: true, lanes: [{ ...load, path, node, waits: waitsOf.get(path), children }] };
  }

  let placed = Object.entries(tree.lanes).flatMap(([name, node]) => visit(name, node).lanes);
  // The groups above a team's lane come without their other lanes, so their sums would be wrong.
  while (tree.partial && placed.length === 1 && placed[0].children.length === 1) {
    placed = placed[0].children;
  }
  const closed = [...unplaced].map(([path, load]) => ({
    ...load,
    path,
    waits: waitsOf.get(path),
    children: [],
  }));
  return [...placed, ...closed];
}

/**
 * @param {Status} status
 * @param {Usage | undefined} usage
 * @returns {Map<string, Load>}
 */
function leafLoads(status, usage) {
  const usageOf = new Map(usage?.lanes.map((lane) => [lane.lane, lane]));
  const none = usage?.lanes.at(0)?.due_ms.map(() => 0) ?? [];
  /** @param {number[]} stepsMs */
  const slots = (stepsMs = none) => stepsMs.map((ms) => ms / (usage?.step_ms ?? 1));
  return new Map(
    status.lanes.map(({ lane, running = NaN, due = NaN, waiting = NaN, suspended = NaN }) => {
      const used = usageOf.get(lane);
      const history = { received: slots(used?.received_ms), due: slots(used?.due_ms) };
      return [lane, { running, due, waiting, suspended, history, partial: used?.partial ?? false }];
    }),
  );
}

/**
 * @param {Load[]} loads
 * @returns {Load}
 */
export function total(loads) {
  /** @param {"received" | "due"} kind */
  const steps = (kind) =>
    loads
      .at(0)
      ?.history[kind].map((_, step) => sum(loads.map((load) => load.history[kind][step]))) ?? [];
  return {
    running: sum(loads.map((load) => load.running)),
    due: sum(loads.map((load) => load.due)),
    waiting: sum(loads.map((load) => load.waiting)),
    suspended: sum(loads.map((load) => load.suspended)),
    history: { received: steps("received"), due: steps("due") },
    partial: loads.some((load) => load.partial),
  };
}

/**
 * @param {Lane[]} lanes
 * @returns {Lane[]}
 */
export function everyLane(lanes) {
  return lanes.flatMap((lane) => [lane, ...everyLane(lane.children)]);
}

/** @param {Lane} lane */
export function receivedOfDue({ history }) {
  return sum(history.due) > 0 ? sum(history.received) / sum(history.due) : 1;
}
