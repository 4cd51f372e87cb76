// What is said above the views: old figures and a way on, the pool's troubles, and its risks.

import { get } from "./api.js";
import { html } from "./dom.js";
import { few, moment, sentence } from "./format.js";
import { withCode } from "./parts.js";
import { pageLink, peerName, shownState } from "./peers-view.js";

/** @import {Peer, Peers, Status} from "./types.js" */
/** @import {Source, Sources} from "./sources.js" */

const OTHER_PAGES = 3;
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

/** @param {Status} status */
function returnedPeers({ returned = [] }) {
  const names = returned.map((peer) => `${peerName(peer)} at ${moment(peer.died_at_ms)}`);
  return names.length > 0 ? [`Died, and came back: ${few(names)}.`] : [];
}

/**
 * @param {Sources} sources
 * @param {Status} [status]
 */
export function problems(sources, status) {
  const { silent } = sources.health;
  const seen = [...sources.used].filter((each) => !each.recipe.unseen && !each.refusal);
  const failing = seen.filter((each) => each.failure || (silent && each.old));
  const stuck = [
    ...(status?.waiting_for ?? []),
    ...(status?.troubles ?? []).map(({ host, peer, what }) => `${host} (peer ${peer}) ${what}`),
  ];
  // A peer that is cut off says so once, in its status, and again in each answer that it refuses.
  const explained = status?.ready === false && stuck.length > 0;
  const failures = failing.flatMap((source) => source.failure ?? []);
  const news = failures.filter((failure) => !explained || failure.cause);
  const oldestMs = Math.min(...failing.filter((each) => each.value).map((each) => each.readAtMs));
  const reasons = news.map((failure) => failure.message);
  if (silent && reasons.length === 0) {
    reasons.push("this peer is slow to answer, or has stopped");
  }
  const ages = [
    ...new Set(reasons.map((reason) => sentence(`Not up to date: ${reason}`))),
    ...(oldestMs < Infinity
      ? [`Some figures below are from ${moment(oldestMs)}, and cannot be read again now.`]
      : []),
  ];
  const lines = [
    ...(status?.ready === false && !explained ? ["This peer is not in touch with the pool."] : []),
    ...(status ? [...absentPeers(status), ...returnedPeers(status)] : []),
    ...stuck.slice(0, MAX_PROBLEMS),
    ...(stuck.length > MAX_PROBLEMS
      ? [`\`allot status\` lists ${stuck.length - MAX_PROBLEMS} more.`]
      : []),
  ];
  return html(
    "ul",
    { id: "problems", role: "alert", "data-pinned": ages.length > 0 },
    ages.map((line) => html("li", {}, withCode(line))),
    status && wayOn(sources, status),
    lines.map((line) => html("li", {}, withCode(line))),
  );
}

/**
 * Risks are whole sentences, and may begin with a host's name. A team can act on none of them.
 *
 * @param {{status: Status, tree: {value?: {partial?: boolean}}}} pool
 */
export function notices({ status: { upgrade, risks = [] }, tree }) {
  const lines = [...(upgrade ? [sentence(upgrade)] : []), ...(tree.value?.partial ? [] : risks)];
  return html(
    "ul",
    { id: "notices" },
    lines.map((line) => html("li", {}, withCode(line))),
  );
}

/**
 * A few peers that are likely to outlast this one: stable ones, from as many zones as can be.
 *
 * @param {string} self
 * @param {Peer[]} last kept if none is up, as it may be this peer that is cut off
 */
async function loadOthers(self, last = []) {
  /** @type {Peers} */
  const { peers } = await get("peers");
  const others = peers.filter(
    (peer) => peer.id !== self && peer.state === "up" && !peer.worker_only,
  );
  const oneOfEachZone = new Map(others.map((peer) => [peer.zone, peer])).values();
  return others.length > 0
    ? [...new Set([...oneOfEachZone, ...others])].slice(0, OTHER_PAGES)
    : last;
}

/**
 * The others are read ahead of need, as a dead peer names none.
 *
 * @param {Sources} sources
 * @param {Status} status
 */
function wayOn(sources, { peer, ready }) {
  /** @type {Source<Peer[]>} */
  const others = sources.read("other-pages", {
    load: (last) => loadOthers(peer, last),
    everyMs: (found) => (found.length < OTHER_PAGES ? 30_000 : 300_000),
    unseen: true,
  });
  const links = (others.value ?? []).map(pageLink).filter(Boolean);
  return (
    (sources.health.silent || !ready) &&
    links.length > 0 &&
    html("li", { class: "way-on" }, "Other peers serve the same page:", links)
  );
}
