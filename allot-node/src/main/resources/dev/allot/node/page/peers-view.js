// The members, one square each, with those in trouble listed first; and who holds each shard.

import { get, Polled } from "./api.js";
import { legend } from "./charts.js";
import { html } from "./dom.js";
import { amount, counted } from "./format.js";
import { badge, card, filterBox, matcher, table } from "./parts.js";

/** @import {Peer, Peers, Shard, Status} from "./types.js" */
/** @import {Column} from "./parts.js" */

const MAX_ROWS = 25;
/** More zones than this are drawn as one. */
const MAX_ZONES = 24;
const STATES = ["suspect", "failing", "draining", "up"];

export class PeersView {
  settings = { "peer-filter": "" };
  /** @type {Polled<Peers>} */
  #peers = new Polled(() => get("peers"), 5000);

  sources() {
    return [this.#peers];
  }

  /** @param {Status} status */
  render(status) {
    if (!this.#peers.value) {
      return [];
    }
    const byAddress = new Intl.Collator("en", { numeric: true }).compare;
    const troubled = new Set(status.troubles.map((trouble) => trouble.peer));
    const peers = this.#peers.value.peers
      .map((peer) =>
        peer.state === "up" && troubled.has(peer.id) ? { ...peer, state: "failing" } : peer,
      )
      .toSorted(
        (one, other) =>
          STATES.indexOf(one.state) - STATES.indexOf(other.state) ||
          byAddress(one.address, other.address),
      );
    const matches = matcher(this.settings["peer-filter"]);
    const found = peers.filter(({ id, host = "", address, state, zone, labels }) =>
      [id, host, address, state, zone, ...labels].some(matches),
    );
    const states = STATES.toReversed().map((state) => ({
      name: `${amount(peers.filter((peer) => peer.state === state).length)} ${state}`,
      colour: state,
    }));
    return [
      card("Peers", [legend(states)], zones(peers)),
      card("Shards", [], shards(status.shards, peers)),
      card(
        "Members",
        [filterBox("peer-filter", "Filter peers", this.settings["peer-filter"])],
        table(columns(status.shards), found, MAX_ROWS),
      ),
    ];
  }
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
        members.map(({ state, address }) =>
          html("i", { class: state, title: `${address}: ${state}` }),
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
 * @param {Shard[]} all
 * @returns {Column<Peer>[]}
 */
function columns(all) {
  return [
    { title: "Host", cell: (peer) => peer.host ?? "" },
    { title: "Address", cell: (peer) => peer.address },
    { title: "State", cell: (peer) => badge(peer.state) },
    { title: "Id", cell: (peer) => html("code", {}, peer.id) },
    { title: "Zone", cell: (peer) => peer.zone },
    { title: "Labels", cell: (peer) => peer.labels.join(", ") },
    { title: "Slots", class: "number", cell: (peer) => peer.slots },
    {
      title: "Shards owned",
      class: "number",
      cell: (peer) => all.filter((shard) => shard.replicas[0] === peer.id).length,
    },
    {
      title: "Shards held",
      class: "number",
      cell: (peer) => all.filter((shard) => shard.replicas.includes(peer.id)).length,
    },
  ];
}
