// The members, one square each, with those in trouble listed first; and who holds each shard.

import { query } from "./address.js";
import { legend } from "./charts.js";
import { html } from "./dom.js";
import { amount, counted, moment } from "./format.js";
import {
  absence,
  asOf,
  badge,
  card,
  filterBox,
  matcher,
  note,
  table,
  unanswered,
  warning,
  withCode,
} from "./parts.js";

/** @import {Peer, Peers, Shard, Status, Stops, View} from "./types.js" */
/** @import {Column} from "./parts.js" */
/** @import {Source, Sources} from "./sources.js" */

const FIRST_ROWS = 50;
const FIRST_STOPS = 10;
/** More zones than this are drawn as one. */
const MAX_ZONES = 24;
const STATES = [
  "dead",
  "unreachable",
  "suspect",
  "failing",
  "unknown",
  "draining",
  "stopping",
  "cordoned",
  "up",
  "left",
];

/** @type {Record<string, string>} those of a stop, from the last to the first */
const STAGES = {
  silent: "removed for silence, and may still run",
  away: "away",
  granted: "has leave to stop",
  ready: "waits for leave to stop",
  finishing: "finishes its tasks",
  queued: "waits for its turn",
};

/**
 * @param {Sources} sources
 * @param {Status} [status]
 * @returns {Source<Peers>}
 */
export const readPeers = (sources, status) =>
  sources.read("peers", { everyMs: 5000, version: status?.epoch });

/** @type {View} */
export function peersView(sources, pool) {
  const status = pool?.status;
  const source = readPeers(sources, status);
  if (!source.value) {
    return [card("Peers", [], absence(source))];
  }
  const byName = new Intl.Collator("en", { numeric: true }).compare;
  // A stable peer that is relieved of its shards fails nothing, and the banner names it.
  const faults = status?.troubles.filter((trouble) => !trouble.relieved);
  const troubled = new Set(faults?.map((trouble) => trouble.peer));
  /** @param {Peer} peer */
  const stateOf = (peer) =>
    peer.state === "up" && troubled.has(peer.id) ? "failing" : shownState(peer);
  const peers = [...source.value.peers, ...(source.value.gone ?? [])]
    .map((peer) => ({ ...peer, state: stateOf(peer) }))
    .sort(
      (one, other) =>
        STATES.indexOf(one.state) - STATES.indexOf(other.state) ||
        byName(`${one.host} ${one.address}`, `${other.host} ${other.address}`),
    );
  const matches = matcher("filter");
  const found = peers.filter((peer) =>
    [peer.id, peer.host ?? "", peer.address, peer.state, peer.zone, role(peer), offers(peer)].some(
      matches,
    ),
  );
  const states = [...Map.groupBy(peers.toReversed(), (peer) => peer.state)].map(
    ([state, some]) => ({
      name: `${amount(some.length)} ${state}`,
      colour: state,
    }),
  );
  return [
    card(
      "Peers",
      [asOf(source), legend(states)],
      zones(peers.filter((peer) => peer.state !== "left")),
      roles(source.value.peers),
    ),
    stopsCard(sources),
    card(
      "Hosts",
      [asOf(source), filterBox("filter", "Filter peers")],
      table("peer", columns(status?.shards), found, {
        key: (peer) => peer.id,
        first: FIRST_ROWS,
        none: "No peer matches.",
      }),
      note(
        ...withCode(
          "An admin keeps new tasks off a machine with `allot cordon HOST`, and undoes that with `allot uncordon HOST`.",
        ),
      ),
    ),
    card("Shards", [asOf(pool?.source)], status ? shards(status.shards, peers) : unanswered()),
  ];
}

/** @param {Peer} peer */
export const shownState = ({ state, cordoned }) =>
  state === "up" && cordoned ? "cordoned" : state;

/**
 * Several peers may share a host.
 *
 * @param {{host?: string, address: string}} peer
 */
export const peerName = ({ host, address }) => (host ? `${host} (${address})` : address);

/** @param {Peer} peer a link to the present view, as that peer serves it */
export function pageLink({ url = "" }) {
  return /^https?:\/\//.test(url) && html("a", { href: `${url}/${location.hash}` }, url);
}

/** @param {Peer} peer */
const role = (peer) => (peer.worker_only ? "worker-only" : "stable");

/** @param {Peer[]} members */
function roles(members) {
  const workers = members.filter((peer) => peer.worker_only).length;
  return (
    workers > 0 &&
    note(
      `Squares: ${counted(members.length - workers, "stable peer")}. `,
      `Circles: ${counted(workers, "worker-only peer")}, with no shard and no vote.`,
    )
  );
}

/** @param {Sources} sources */
function stopsCard(sources) {
  /** @type {Source<Stops>} */
  const source = sources.read("stops", { everyMs: 5000 });
  const { stops = [], held_by: obstacles = [], stuck } = source.value ?? {};
  const order = Object.keys(STAGES);
  return (
    stops.length > 0 &&
    card(
      "Stops and restarts",
      [asOf(source), stuck && badge("stuck", "bad")],
      obstacles.map((words) => warning(...withCode(words))),
      table(
        "stop",
        [
          { title: "Peer", class: "words", cell: peerName },
          { title: "To", cell: (stop) => (stop.restart ? "restart" : "stay down") },
          {
            title: "Stage",
            cell: ({ stage, overdue }) =>
              overdue ? badge("overdue", "bad") : (STAGES[stage] ?? stage),
          },
          { title: "Since", cell: (stop) => moment(stop.since_ms) },
        ],
        stops.toSorted((one, other) => order.indexOf(one.stage) - order.indexOf(other.stage)),
        { key: (stop) => stop.id, first: FIRST_STOPS },
      ),
    )
  );
}

/** @param {Peer} peer */
function offers({ labels, devices = {} }) {
  const counts = Object.entries(devices).map(([kind, count]) => `${count} × ${kind}`);
  return [...counts, ...labels].join(", ");
}

/** @param {Peer[]} peers */
function zones(peers) {
  const names = [...new Set(peers.map((peer) => peer.zone))].sort();
  const groups =
    names.length > MAX_ZONES
      ? [{ name: counted(names.length, "zone"), members: peers }]
      : names.map((zone) => ({
          name: zone || "No zone",
          members: peers.filter((peer) => peer.zone === zone),
        }));
  const blocks = groups.map(({ name, members }) =>
    html(
      "div",
      {},
      html("h3", {}, name, html("small", {}, counted(members.length, "peer"))),
      html(
        "div",
        { class: "squares" },
        members.map((peer) =>
          html("i", {
            class: peer.state,
            "data-worker": peer.worker_only,
            title: `${peerName(peer)}: ${peer.state}`,
          }),
        ),
      ),
    ),
  );
  return html("div", { class: peers.length > 200 ? "zones dense" : "zones" }, blocks);
}

/**
 * @param {Shard[]} all
 * @param {Peer[]} peers
 */
function shards(all, peers) {
  const addresses = new Map(peers.map((peer) => [peer.id, peer.address]));
  const items = all.map(({ shard, replicas, serving }) => {
    const [owner, ...others] = replicas.map((id) => addresses.get(id) ?? "removed");
    return html(
      "li",
      { class: !serving && "bad", title: `Owner: ${owner}. Copies: ${others.join(", ")}.` },
      html("b", {}, shard),
      serving ? owner : "not serving",
    );
  });
  return html("ul", { class: "shards" }, items);
}

/**
 * @param {Shard[]} [all]
 * @returns {Column<Peer>[]}
 */
function columns(all) {
  return [
    {
      title: "Host",
      class: "words",
      cell: ({ host }) =>
        host && html("a", { href: `#tasks&${query({ host, state: "running" })}` }, host),
    },
    { title: "State", cell: (peer) => badge(peer.state) },
    { title: "Since", cell: ({ since_ms: atMs }) => (atMs ? moment(atMs) : "") },
    { title: "Role", cell: role },
    { title: "Page", cell: (peer) => !["dead", "left"].includes(peer.state) && pageLink(peer) },
    {
      title: "Peer address",
      hint: "Where it listens for other peers",
      cell: (peer) => peer.address,
    },
    { title: "Id", cell: (peer) => html("code", {}, peer.id) },
    { title: "Zone", cell: (peer) => peer.zone },
    { title: "Devices and labels", cell: offers },
    { title: "Slots", class: "number", cell: (peer) => peer.slots },
    {
      title: "Shards owned",
      class: "number",
      cell: (peer) => all?.filter((shard) => shard.replicas[0] === peer.id).length ?? "unknown",
    },
    {
      title: "Shards held",
      class: "number",
      cell: (peer) => all?.filter((shard) => shard.replicas.includes(peer.id)).length ?? "unknown",
    },
  ];
}
