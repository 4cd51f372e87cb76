// One lane or group: how it stands, and its jobs and tasks.

import { setting } from "./address.js";
import { html } from "./dom.js";
import { amount, counted } from "./format.js";
import { jobList } from "./job-list.js";
import { chartedLanes, historyCard, readUsage } from "./lane-chart.js";
import { laneBadges } from "./lane-columns.js";
import { buildTree, everyLane } from "./lane-tree.js";
import { absence, asOf, card, unanswered } from "./parts.js";
import { standing } from "./standing.js";
import { taskList } from "./task-list.js";
import { readWaits, waitCard } from "./wait-chart.js";

/** @import {Lane} from "./lane-tree.js" */
/** @import {View} from "./types.js" */

/** @type {View} */
export function laneView(sources, pool) {
  const path = setting("lane");
  const { usage } = readUsage(sources);
  const lane = pool && everyLane(buildTree(pool, usage.value)).find((each) => each.path === path);
  return [
    card(
      `Lane ${path}`,
      [asOf(pool?.source), ...(lane ? laneBadges(lane) : [])],
      lane && html("p", { class: "lead" }, load(lane)),
      pool && !lane && !pool.tree.value && absence(pool.tree),
      pool ? standing(pool, path) : unanswered(),
    ),
    lane && historyCard(chartedLanes([lane]), usage, pool.status.slots),
    lane && waitCard(readWaits(sources, path)),
    jobList(sources, { lane: path }),
    taskList(sources, { lane: path }),
  ];
}

/** @param {Lane} lane */
function load({ running, due, waiting }) {
  return Number.isNaN(running)
    ? "Its figures are unknown, as one of its shards is out of reach."
    : `${counted(running, "slot")} in use, ${amount(due)} due, ${counted(waiting, "task")} waiting`;
}
