// The members, one square each, with those in trouble listed first; and who holds each shard.

import { query } from "./address.js";
import { legend } from "./charts.js";
import { html } from "./dom.js";
import { amount, counted, moment } from "./format.js";
import { absence, badge, card, filterBox, matcher, table, unanswered } from "./parts.js";

/** @import {Peer, Peers, Shard, Status, View} from "./types.js" */
/** @import {Column} from "./parts.js" */
/** @import {Source, Sources} from "./sources.js" */

const FIRST_ROWS = 50;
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
  const troubled = new Set(status?.troubles.map((trouble) => trouble.peer));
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
    [peer.id, peer.host ?? "", peer.address, peer.state, peer.zone, offers(peer)].some(matches),
  );
  const states = [...Map.groupBy(peers.toReversed(), (peer) => peer.state)].map(
    ([state, some]) => ({
      name: `${amount(some.length)} ${state}`,
      colour: state,
    }),
  );
  return [
    card("Peers", [legend(states)], zones(peers.filter((peer) => peer.state !== "left"))),
    card(
      "Hosts",
      [filterBox("filter", "Filter peers")],
      table("peer", columns(status?.shards), found, {
        key: (peer) => peer.id,
        first: FIRST_ROWS,
        none: "No peer matches.",
      }),
    ),
    card("Shards", [], status ? shards(status.shards, peers) : unanswered()),
  ];
}

/** @param {Peer} peer */
export const shownState = ({ state, cordoned }) =>
  state === "up" && cordoned ? "cordoned" : state;

/**
 * Several peers may share a host.
 *
 * @param {Peer} peer
 */
export const peerName = ({ host, address }) => (host ? `${host} (${address})` : address);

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
          html("i", { class: peer.state, title: `${peerName(peer)}: ${peer.state}` }),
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
    { title: "Address", cell: (peer) => peer.address },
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
