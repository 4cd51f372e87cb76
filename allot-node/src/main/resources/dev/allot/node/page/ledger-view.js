// The ledger's audit: whether it balances, who spent, and who holds the rest.

import { get, Polled } from "./api.js";
import { legend, splitBar } from "./charts.js";
import { html } from "./dom.js";
import { amount, percent, slotTime, sum } from "./format.js";
import { badge, card, filterBox, leftOut, matcher, note, table } from "./parts.js";

/** @import {Ledger} from "./types.js" */

const MAX_ROWS = 20;

export class LedgerView {
  settings = { "ledger-filter": "" };
  /** @type {Polled<Ledger>} */
  #ledger = new Polled(() => get("ledger"), 15_000);

  sources() {
    return [this.#ledger];
  }

  render() {
    const ledger = this.#ledger.value;
    if (!ledger) {
      return [];
    }
    const filter = this.settings["ledger-filter"];
    return [
      balance(ledger),
      html(
        "div",
        { class: "columns" },
        card(
          "Spent",
          [filterBox("ledger-filter", "Filter lanes", filter)],
          spenders(ledger, filter),
        ),
        card("Largest holders", [], holders(ledger)),
      ),
    ];
  }
}

/** @param {Ledger} ledger */
function balance(ledger) {
  /** @param {string} role */
  const heldBy = (role) =>
    sum(ledger.holders.filter((holder) => holder.role === role).map((holder) => holder.held_ms));
  const restMs = ledger.minted_ms - ledger.spent_ms - ledger.held_ms;
  const parts = [
    { name: "spent", colour: "colour-0", value: ledger.spent_ms },
    { name: "held by shards", colour: "colour-1", value: heldBy("owner") },
    { name: "in escrow with workers", colour: "colour-2", value: heldBy("worker") },
    { name: "in transit or out of reach", colour: "colour-rest", value: Math.max(0, restMs) },
  ];
  return card(
    "Balance",
    [verdict(ledger, restMs)],
    html("p", { class: "lead" }, `${slotTime(ledger.minted_ms)} minted`),
    splitBar(parts, Math.max(ledger.minted_ms, ledger.spent_ms + ledger.held_ms)),
    legend(parts.map((part) => ({ ...part, name: `${amount(part.value / 1000)} ${part.name}` }))),
    restMs < 0 && note(`Spent plus held is ${amount(-restMs)} slot-ms too much.`),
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
 * @param {Ledger} ledger
 * @param {string} filter
 */
function spenders(ledger, filter) {
  const matches = matcher(filter);
  const lanes = Object.entries(ledger.lanes)
    .map(([path, lane]) => ({ path, spentMs: lane.spent_ms }))
    .filter(({ path }) => matches(path))
    .sort((one, other) => other.spentMs - one.spentMs);
  return table(
    [
      { title: "Lane", cell: (lane) => lane.path },
      { title: "Spent", class: "number", cell: (lane) => slotTime(lane.spentMs) },
      { title: "Of all", class: "number", cell: (lane) => percent(lane.spentMs, ledger.spent_ms) },
    ],
    lanes,
    MAX_ROWS,
  );
}

/** @param {Ledger} ledger */
function holders(ledger) {
  return table(
    [
      { title: "Peer", cell: (holder) => html("code", {}, holder.peer) },
      {
        title: "As",
        cell: ({ shard }) => (shard === undefined ? "worker" : `owner of shard ${shard}`),
      },
      { title: "Holds", class: "number", cell: (holder) => slotTime(holder.held_ms) },
    ],
    ledger.holders.toSorted((one, other) => other.held_ms - one.held_ms),
    MAX_ROWS,
  );
}
