// What surrounds every view: the top bar, the pool's figures and problems, and the sign-in form.

import { html } from "./dom.js";
import { amount, counted, few, moment, percent, sentence, sum } from "./format.js";
import { buildTree, everyLane } from "./lane-tree.js";
import { card, note, tile } from "./parts.js";
import { peerName, shownState } from "./peers-view.js";

/** @import {Pool, Status} from "./types.js" */
/** @import {Source} from "./sources.js" */

const TABS = {
  lanes: "Lanes",
  jobs: "Jobs",
  tasks: "Tasks",
  peers: "Peers",
  usage: "Usage",
  ledger: "Ledger",
};
const MAX_PROBLEMS = 5;

/** @type {Record<string, string>} */
const ABSENCES = {
  dead: "Died",
  unreachable: "Out of this peer's reach",
  suspect: "Not answering",
  draining: "Draining",
  stopping: "Stopping",
  cordoned: "Cordoned",
};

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

/** @param {Status} status */
function absentPeers({ unavailable = [], shards }) {
  const byState = Map.groupBy(unavailable, shownState);
  const dead = new Set(byState.get("dead")?.map((peer) => peer.id));
  const recovered = shards.every(
    ({ serving, replicas }) => serving && !replicas.some((id) => dead.has(id)),
  );
  return Object.entries(ABSENCES).flatMap(([state, words]) => {
    const names = (byState.get(state) ?? []).map(
      (peer) =>
        peerName(peer) +
        (peer.since_ms ? ` ${state === "dead" ? "at" : "since"} ${moment(peer.since_ms)}` : ""),
    );
    const outcome = state === "dead" && recovered ? " The pool has recovered." : "";
    return names.length > 0 ? [`${words}: ${few(names)}.${outcome}`] : [];
  });
}

/**
 * @param {Status | undefined} status
 * @param {Source<any>[]} failing
 */
export function problems(status, failing) {
  const stuck = [
    ...(status?.waiting_for ?? []),
    ...(status?.troubles ?? []).map(({ host, peer, what }) => `${host} (peer ${peer}) ${what}`),
  ];
  // A peer that is cut off says so once, in its status, and again in each answer that it refuses.
  const explained = status?.ready === false && stuck.length > 0;
  const failures = failing.flatMap((source) => source.failure ?? []);
  const news = failures.filter((failure) => !explained || failure.cause);
  const oldestMs = Math.min(...failing.filter((each) => each.value).map((each) => each.readAtMs));
  const lines = [
    ...new Set(news.map((failure) => `Not up to date: ${failure.message}`)),
    ...(oldestMs < Infinity
      ? [`Some figures below are from ${moment(oldestMs)}, and cannot be read again now.`]
      : []),
    ...(status?.ready === false && !explained ? ["This peer is not in touch with the pool."] : []),
    ...(status ? absentPeers(status) : []),
    ...stuck.slice(0, MAX_PROBLEMS),
    ...(stuck.length > MAX_PROBLEMS
      ? [`\`allot status\` lists ${stuck.length - MAX_PROBLEMS} more.`]
      : []),
  ];
  return html(
    "ul",
    { id: "problems", role: "alert" },
    lines.map((line) => html("li", {}, withCode(line))),
  );
}

/** @param {string} text one of the pool's messages, which have commands between backticks */
function withCode(text) {
  return text.split("`").map((part, index) => (index % 2 ? html("code", {}, part) : part));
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

/** @param {Status} status */
function peersTile({ ready, slots_open, peers, unavailable = [] }) {
  // A peer that is not ready as it still copies shards does know who answers.
  const inTouch = ready || slots_open !== undefined;
  const byState = Map.groupBy(unavailable, shownState);
  const counts = [...byState].map(
    ([state, some]) => `${amount(some.length)} ${state === "dead" ? "more died" : state}`,
  );
  const silent = sum(["suspect", "unreachable"].map((state) => byState.get(state)?.length ?? 0));
  const answering = inTouch ? `${amount(peers - silent)} of ${amount(peers)}` : "unknown";
  const words = counts.join(", ") || (inTouch ? "all are up" : "");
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
    slotsTile(pool),
    tile(
      tree?.partial ? "Your tasks waiting" : "Tasks waiting",
      amount(sum(backlogs)),
      unknown > 0
        ? `${amount(unknown)} ${among} out of reach`
        : `in ${amount(backlogs.filter((waiting) => waiting > 0).length)} ${among}`,
    ),
    peersTile(pool.status),
    tile(
      "Shards serving",
      `${amount(shards.length - down)} of ${amount(shards.length)}`,
      down > 0 ? `${amount(down)} stuck` : "none is stuck",
      down > 0 ? "bad" : "",
    ),
  );
}
