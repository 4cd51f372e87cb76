// What surrounds every view: the top bar, the pool's figures, and the sign-in form.

import { setting } from "./address.js";
import { html, visible } from "./dom.js";
import { amount, counted, percent, sentence, sum } from "./format.js";
import { buildTree, everyLane } from "./lane-tree.js";
import { asOf, card, note, tile } from "./parts.js";
import { shownState } from "./peers-view.js";

/** @import {Pool, Status} from "./types.js" */

/** @type {Record<string, string>} */
const TABS = {
  lanes: "Lanes",
  jobs: "Jobs",
  tasks: "Tasks",
  peers: "Peers",
  usage: "Usage",
  ledger: "Ledger",
};

/** @param {string} place a tab, or one of the things that it lists */
export function title(place) {
  const name = TABS[place] ?? `${TABS[`${place}s`].slice(0, -1)} ${setting(place)}`;
  return visible(`${name} · allot`);
}

function brand() {
  return html("h1", {}, html("img", { src: "page/icon.svg", alt: "" }), "allot");
}

/**
 * @param {string} place
 * @param {Record<string, string>} addresses where each tab was left
 */
export function topBar(place, addresses) {
  const tabs = Object.entries(TABS).map(([name, title]) => {
    const current = name === place || name === `${place}s`;
    return html(
      "a",
      { href: addresses[name] ?? `#${name}`, "aria-current": current && "page" },
      title,
    );
  });
  const id = { placeholder: "Task or job", "aria-label": "Task or job", required: true };
  return html(
    "header",
    { id: "top" },
    brand(),
    html("nav", {}, tabs),
    html("form", { id: "find-task" }, html("input", id), html("button", {}, "Show")),
    html("button", { id: "sign-out" }, "Sign out"),
  );
}

/** @param {string} problem */
export function signIn(problem) {
  const token = {
    id: "token",
    type: "password",
    "aria-label": "Token",
    required: true,
    autofocus: true,
  };
  return html(
    "form",
    { id: "sign-in" },
    brand(),
    card(
      "Sign in",
      [],
      note("Paste the admin token or a team's. It is kept in this tab only."),
      html("input", token),
      html("button", {}, "Sign in"),
      problem && html("p", { class: "bad", role: "alert" }, sentence(problem)),
    ),
  );
}

/**
 * A team's token gets its own figure, with the pool's beneath it.
 *
 * @param {Pool} pool
 */
function slotsTile({ status, tree }) {
  const { lanes, slots, slots_in_use: all = NaN } = status;
  const whole = `the pool's ${counted(slots, "slot")}`;
  if (tree.value?.partial) {
    const own = sum(lanes.map((lane) => lane.running ?? NaN));
    const others = Number.isNaN(all) ? `of ${whole}` : `all teams use ${amount(all)} of ${whole}`;
    return tile("Your slots in use", amount(own), others);
  }
  const part = Number.isNaN(all) ? "" : `${percent(all, slots)} `;
  return tile("Slots in use", amount(all), `${part}of ${whole}`);
}

/** @param {Pool} pool */
function peersTile({ status, source: { old } }) {
  const { ready, slots_open, peers, unavailable = [] } = status;
  // A peer that is not ready as it still copies shards does know who answers.
  const inTouch = ready || slots_open !== undefined;
  const byState = Map.groupBy(unavailable, shownState);
  const counts = [...byState].map(
    ([state, some]) => `${amount(some.length)} ${state === "dead" ? "more died" : state}`,
  );
  const silent = sum(["suspect", "unreachable"].map((state) => byState.get(state)?.length ?? 0));
  const answering = inTouch ? `${amount(peers - silent)} of ${amount(peers)}` : "unknown";
  const words = counts.join(", ") || (inTouch && !old ? "all are up" : "");
  return tile("Peers answering", answering, words, silent > 0 || !inTouch ? "bad" : "");
}

/** @param {Pool} pool */
export function summary(pool) {
  const { shards, peers } = pool.status;
  if (peers === 0) {
    return note("This peer is not in a pool now, so it has no figures. Open another peer's page.");
  }
  // A removed lane counts only while it is known to have work.
  const lanes = everyLane(buildTree(pool)).filter(
    (lane) => lane.children.length === 0 && !(lane.gone && Number.isNaN(lane.waiting)),
  );
  const backlogs = lanes.map((lane) => lane.waiting);
  const unknown = backlogs.filter(Number.isNaN).length;
  const tree = pool.tree.value;
  // Only the tree says whether these are all lanes, or a team's.
  const among = `of ${counted(lanes.length, tree ? "lane" : "visible lane")}`;
  const down = shards.filter((shard) => !shard.serving).length;
  return html(
    "div",
    { class: "tiles" },
    asOf(pool.source),
    slotsTile(pool),
    tile(
      tree?.partial ? "Your tasks waiting" : "Tasks waiting",
      amount(sum(backlogs)),
      unknown > 0
        ? `${amount(unknown)} ${among} out of reach`
        : `in ${amount(backlogs.filter((waiting) => waiting > 0).length)} ${among}`,
    ),
    peersTile(pool),
    tile(
      "Shards serving",
      `${amount(shards.length - down)} of ${amount(shards.length)}`,
      down > 0 ? `${amount(down)} stuck` : "none is stuck",
      down > 0 ? "bad" : "",
    ),
  );
}
