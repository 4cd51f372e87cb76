// The ledger's audit: whether it balances, who spent, and who holds the rest.

import { legend, splitBar } from "./charts.js";
import { percent, slotTime, sum } from "./format.js";
import { html } from "./dom.js";
import {
  absence,
  asOf,
  badge,
  card,
  filterBox,
  laneLink,
  leftOut,
  matcher,
  note,
  table,
} from "./parts.js";
import { peerName, readPeers } from "./peers-view.js";

/** @import {Ledger, Peers, View} from "./types.js" */
/** @import {Source} from "./sources.js" */

const FIRST_ROWS = 20;

/** @type {View} */
export function ledgerView(sources, pool) {
  const status = pool?.status;
  /** @type {Source<Ledger>} */
  const source = sources.read("ledger", {
    everyMs: 15_000,
    version: status?.shards.every((shard) => shard.serving),
  });
  const peers = readPeers(sources, status).value;
  const ledger = source.value;
  if (!ledger) {
    return [card("Balance", [], absence(source))];
  }
  return [
    balance(ledger, source),
    html(
      "div",
      { class: "columns" },
      card("Spent", [asOf(source), filterBox("filter", "Filter lanes")], spenders(ledger)),
      card("Largest holders", [asOf(source)], holders(ledger, peers)),
    ),
  ];
}

/**
 * @param {number} ms
 * @param {boolean} partial whether the sum lacks a shard
 */
function atLeast(ms, partial) {
  if (!partial) {
    return slotTime(ms);
  }
  return ms > 0 ? `at least ${slotTime(ms)}` : "unknown";
}

/**
 * @param {Ledger} ledger
 * @param {Source<Ledger>} source
 */
function balance(ledger, source) {
  /** @param {string} role */
  const heldBy = (role) =>
    sum(ledger.holders.filter((holder) => holder.role === role).map((holder) => holder.held_ms));
  const restMs = ledger.minted_ms - ledger.spent_ms - ledger.held_ms;
  const partial = ledger.unreachable_shards.length > 0;
  const parts = [
    { name: "spent", colour: "colour-0", value: ledger.spent_ms },
    { name: "held by shards", colour: "colour-1", value: heldBy("owner") },
    { name: "in escrow with workers", colour: "colour-2", value: heldBy("worker") },
  ].map((part) => ({ ...part, name: `${part.name}: ${atLeast(part.value, partial)}` }));
  const rest = Math.max(0, restMs);
  const name = `${partial ? "with shards that did not answer" : "in transit"}: ${slotTime(rest)}`;
  parts.push({ name, colour: "colour-rest", value: rest });
  return card(
    "Balance",
    [asOf(source), verdict(ledger, restMs)],
    html("p", { class: "lead" }, `${slotTime(ledger.minted_ms)} minted`),
    splitBar(parts, Math.max(ledger.minted_ms, ledger.spent_ms + ledger.held_ms)),
    legend(parts),
    restMs < 0 && note(`Spent plus held is ${slotTime(-restMs)} too much.`),
    leftOut(ledger.unreachable_shards),
  );
}

/**
 * @param {Ledger} ledger
 * @param {number} restMs
 */
function verdict(ledger, restMs) {
  if (restMs < 0) {
    return badge("more than was minted", "bad");
  }
  return ledger.unreachable_shards.length > 0
    ? badge("not a full audit", "suspect")
    : badge("within what was minted", "up");
}

/**
 * A group's figure includes its lanes'. It is listed only for the rest, which it spent as a leaf.
 *
 * @param {Ledger} ledger
 */
function ownSpending({ lanes }) {
  const children = Map.groupBy(Object.keys(lanes), (path) => path.replace(/\/?[^/]*$/, ""));
  return Object.entries(lanes)
    .map(([path, { spent_ms: allMs, partial = false }]) => {
      const belowMs = sum((children.get(path) ?? []).map((child) => lanes[child].spent_ms));
      return { path, spentMs: allMs - belowMs, partial };
    })
    .filter(({ path, spentMs }) => spentMs > 0 || !children.has(path));
}

/** @param {Ledger} ledger */
function spenders(ledger) {
  const whole = ledger.unreachable_shards.length === 0;
  const matches = matcher("filter");
  const lanes = ownSpending(ledger)
    .filter(({ path }) => matches(path))
    .sort((one, other) => other.spentMs - one.spentMs);
  return table(
    "spender",
    [
      { title: "Lane", class: "words", cell: (lane) => laneLink(lane.path) },
      { title: "Spent", class: "number", cell: (lane) => atLeast(lane.spentMs, lane.partial) },
      {
        title: "Of all",
        class: "number",
        cell: (lane) => (whole ? percent(lane.spentMs, ledger.spent_ms) : "unknown"),
      },
    ],
    lanes,
    { key: (lane) => lane.path, first: FIRST_ROWS },
  );
}

/**
 * @param {Ledger} ledger
 * @param {Peers} [peers]
 */
function holders(ledger, peers) {
  const names = new Map(peers?.peers.map((peer) => [peer.id, peerName(peer)]));
  return table(
    "holder",
    [
      { title: "Peer", class: "words", cell: ({ peer }) => names.get(peer) ?? peer },
      {
        title: "As",
        cell: ({ shard }) => (shard === undefined ? "worker" : `owner of shard ${shard}`),
      },
      { title: "Holds", class: "number", cell: (holder) => slotTime(holder.held_ms) },
    ],
    ledger.holders.toSorted((one, other) => other.held_ms - one.held_ms),
    {
      key: ({ peer, shard }) => `${peer} ${shard}`,
      first: FIRST_ROWS,
      none: "No holder is known.",
    },
  );
}
