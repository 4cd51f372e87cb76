// Says which lanes wait for their share and why, and which give way to them.

import { counted, few, moment } from "./format.js";
import { everyLane, received, receivedOfDue, within } from "./lane-tree.js";
import { note, warning } from "./parts.js";

/** @import {LaneStatus, Pool} from "./types.js" */
/** @import {Lane} from "./lane-tree.js" */

const NAMED = 3;

/** @type {Record<string, string>} */
const SCARCE = {
  memory: "memory",
  device: "a device",
  slots: "busy or reserved slots",
  cap: "a cap",
  starts: "how fast peers start tasks",
};

/** @param {LaneStatus} lane */
export const heldBy = ({ held_by: cause }) => cause && (SCARCE[cause] ?? cause);

/** @param {LaneStatus} lane */
const shortfall = ({ due = 0, running = 0, waiting }) => (waiting ? due - running : 0);

/**
 * @param {LaneStatus} lane
 * @param {Map<string, Lane>} tree a lane whose tasks are wider than its due has its share in turns
 */
function shortBy(lane, tree) {
  const missing = shortfall(lane) >= 1 ? ` by ${counted(shortfall(lane), "slot")}` : "";
  const past = tree.get(lane.lane);
  const served = past && !past.partial && received(past) > 0 && receivedOfDue(past) >= 1;
  const remark = lane.held_by
    ? `held back by ${heldBy(lane)}`
    : served && "but served in full over the period";
  return `${lane.lane}${missing}${remark ? ` (${remark})` : ""}`;
}

/** @param {LaneStatus} lane */
function givesWay({ lane, slowed = 0, slowed_for: others, slowed_since_ms: sinceMs }) {
  const whom = others?.length ? ` to make way for ${few(others)}` : "";
  const when = sinceMs ? `, since ${moment(sinceMs)}` : "";
  return `The tasks of ${lane} are slowed by ${counted(slowed, "slot")}${whom}${when}.`;
}

/**
 * @param {Pool} pool
 * @param {string} [group] speak only of the lanes at or under this one
 * @param {Lane[]} [roots] if the view has their past
 */
export function standing({ status, lanesBefore }, group, roots = []) {
  const tree = new Map(everyLane(roots).map((lane) => [lane.path, lane]));
  const lanes = status.lanes.filter(({ lane }) => !group || within(lane, group));
  // Any lane is short for a moment, while its tasks start.
  const wasShort = new Set(
    lanesBefore.filter((lane) => shortfall(lane) >= 1).map(({ lane }) => lane),
  );
  const short = lanes.filter(
    (each) =>
      shortfall(each) > 0 && (each.held_by || (shortfall(each) >= 1 && wasShort.has(each.lane))),
  );
  const over = status.borrowers.map(({ lane, slots }) => `${lane} by ${counted(slots, "slot")}`);
  short.sort((one, other) => shortfall(other) - shortfall(one));
  const slowed = lanes.filter((lane) => lane.slowed);
  slowed.sort((one, other) => (other.slowed ?? 0) - (one.slowed ?? 0));
  return [
    short.length > 0 &&
      warning(
        `Short of their share: ${few(short.map((lane) => shortBy(lane, tree)))}.`,
        over.length > 0 && ` Over their share: ${few(over)}.`,
      ),
    ...slowed.slice(0, NAMED).map((lane) => note(givesWay(lane))),
    slowed.length > NAMED && note(`Slowed too: ${counted(slowed.length - NAMED, "more lane")}.`),
  ];
}
