// Joins the weight tree with the lanes' figures, and sums them for each group.

import { sum } from "./format.js";

/** @import {LaneNode, LaneStatus, LaneWaits, Pool, Usage, Waits} from "./types.js" */

/**
 * @typedef {object} Load The present figures are NaN while a shard is out of reach.
 * @property {number} running
 * @property {number} due
 * @property {number} waiting
 * @property {number} slowed
 * @property {number} suspended
 * @property {{received: number[], due: number[]}} history mean slots in each step
 * @property {boolean} partial the history lacks a shard
 */

/**
 * @typedef {object} Place
 * @property {string} path
 * @property {LaneNode} [node] missing if the lane is gone, or the tree that has it was not read
 * @property {boolean} [paused] it is, or a group above it
 * @property {boolean} [gone] its work was sent to a leaf which is no longer one
 * @property {boolean} [earlier] that leaf has become the group above this row
 * @property {LaneStatus} [status]
 * @property {LaneWaits} [waits]
 * @property {Lane[]} children
 */

/** @typedef {Load & Place} Lane */

/**
 * The top lanes. A team's token gets only its own. Without a tree, they are the leaves.
 *
 * @param {Pool} pool
 * @param {Usage} [usage]
 * @param {Waits} [waits]
 * @returns {Lane[]}
 */
export function buildTree({ tree: { value: tree }, status }, usage, waits) {
  const statusOf = new Map(status.lanes.map((lane) => [lane.lane, lane]));
  const usageOf = Map.groupBy(usage?.lanes ?? [], (lane) => lane.lane);
  const waitsOf = new Map(waits?.lanes.map((lane) => [lane.lane, lane]));
  const steps = usage?.lanes.at(0)?.due_ms ?? [];

  /** @type {(path: string) => Lane} */
  function leaf(path) {
    const now = statusOf.get(path);
    const used = usageOf.get(path) ?? [];
    /** @param {"received_ms" | "due_ms"} kind */
    const slots = (kind) =>
      steps.map((_, step) => sum(used.map((each) => each[kind][step])) / (usage?.step_ms ?? 1));
    const missing = now && now.running === undefined ? NaN : 0;
    return {
      path,
      status: now,
      waits: waitsOf.get(path),
      children: [],
      running: now?.running ?? missing,
      due: now?.due ?? missing,
      waiting: now?.waiting ?? missing,
      slowed: now?.slowed ?? missing,
      suspended: now?.suspended ?? missing,
      history: { received: slots("received_ms"), due: slots("due_ms") },
      partial: used.some((each) => each.partial),
    };
  }

  const unplaced = new Set([...statusOf.keys(), ...usageOf.keys()]);

  /**
   * The lanes at or under a group that are not in the tree, as far as they have any figures.
   *
   * @param {string} group
   */
  function leftovers(group) {
    const paths = [...unplaced].filter((path) => !group || within(path, group));
    paths.forEach((path) => unplaced.delete(path));
    return paths
      .map((path) => ({
        ...leaf(path),
        gone: tree?.epoch === status.epoch,
        earlier: path === group,
      }))
      .filter((lane) => lane.running + lane.waiting + lane.suspended + received(lane) !== 0);
  }

  /** @type {(path: string, node: LaneNode, inPaused?: boolean) => Lane} */
  function visit(path, node, inPaused) {
    const paused = inPaused || node.paused;
    const below = Object.entries(node.lanes ?? {});
    if (below.length === 0) {
      unplaced.delete(path);
      return { ...leaf(path), node, paused };
    }
    const children = [
      ...below.map(([name, child]) => visit(`${path}/${name}`, child, paused)),
      ...leftovers(path),
    ];
    return { ...total(children), path, node, paused, waits: waitsOf.get(path), children };
  }

  if (!tree) {
    return [...unplaced].sort().map(leaf);
  }
  let top = Object.entries(tree.lanes).map(([name, node]) => visit(name, node));
  // The groups above a team's lane come without their other lanes, so their sums would be wrong.
  while (tree.partial && top.length === 1 && top[0].children.length === 1) {
    top = top[0].children;
  }
  return [...top, ...leftovers("")];
}

/**
 * @param {string} path
 * @param {string} group
 */
export const within = (path, group) => `${path}/`.startsWith(`${group}/`);

/**
 * @param {Load[]} loads at least one
 * @returns {Load}
 */
export function total(loads) {
  /** @param {"received" | "due"} kind */
  const steps = (kind) =>
    loads[0].history[kind].map((_, step) => sum(loads.map((load) => load.history[kind][step])));
  return {
    running: sum(loads.map((load) => load.running)),
    due: sum(loads.map((load) => load.due)),
    waiting: sum(loads.map((load) => load.waiting)),
    slowed: sum(loads.map((load) => load.slowed)),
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

/** @param {Load} load */
export const received = ({ history }) => sum(history.received);

/** @param {Load} load */
export function receivedOfDue(load) {
  const due = sum(load.history.due);
  return due > 0 ? received(load) / due : 1;
}

/** @param {Lane} lane on average over the period */
export function slotsLacked(lane) {
  const { due } = lane.history;
  return lane.partial ? NaN : Math.max(0, sum(due) - received(lane)) / Math.max(1, due.length);
}
