// Pieces that several views use.

import { html } from "./dom.js";
import { amount, counted } from "./format.js";

/** @import {Child} from "./dom.js" */

/**
 * @param {Child} title
 * @param {Child[]} tools
 * @param {(Child | Child[])[]} body
 */
export function card(title, tools, ...body) {
  const header = html("header", {}, html("h2", {}, title), tools);
  return html("section", { class: "card" }, header, ...body);
}

/**
 * @param {string} label
 * @param {string} value
 * @param {string} note
 * @param {string} tone
 */
export function tile(label, value, note, tone = "") {
  return html(
    "div",
    { class: `tile ${tone}` },
    html("span", {}, label),
    html("strong", {}, value),
    html("small", {}, note),
  );
}

/**
 * @param {string} text
 * @param {string} tone
 */
export function badge(text, tone = text) {
  return html("span", { class: `badge ${tone}` }, text);
}

/** @param {Child} text */
export function note(text) {
  return html("p", { class: "note" }, text);
}

/**
 * @template T
 * @typedef {{title: string, cell: (row: T) => Child | Child[], class?: string, hint?: string}} Column
 */

/**
 * @template T
 * @param {Column<T>[]} columns
 * @param {T[]} rows
 * @param {number} limit the most rows to draw
 */
export function table(columns, rows, limit) {
  const head = columns.map((column) =>
    html("th", { class: column.class, title: column.hint }, column.title),
  );
  const body = rows.slice(0, limit).map((row) =>
    html(
      "tr",
      {},
      columns.map((column) => html("td", { class: column.class }, column.cell(row))),
    ),
  );
  return html(
    "div",
    { class: "table" },
    html("table", {}, html("thead", {}, html("tr", {}, head)), html("tbody", {}, body)),
    rows.length === 0 && note("Nothing to show."),
    rows.length > limit && note(`The first ${amount(limit)} of ${amount(rows.length)}.`),
  );
}

/**
 * @param {string} id
 * @param {string} label
 * @param {string} value
 */
export function filterBox(id, label, value) {
  return html("input", { id, type: "search", placeholder: label, "aria-label": label, value });
}

/**
 * Whether a text holds what was typed into a filter box, in any case.
 *
 * @param {string} typed
 * @returns {(text: string) => boolean}
 */
export function matcher(typed) {
  const wanted = typed.trim().toLowerCase();
  return (text) => text.toLowerCase().includes(wanted);
}

/**
 * @param {string} id
 * @param {string} label
 * @param {string[]} options
 * @param {string} chosen
 */
export function choice(id, label, options, chosen) {
  const items = options.map((option) => html("option", { selected: option === chosen }, option));
  return html("select", { id, "aria-label": label }, items);
}

/** @param {number[]} shards */
export function leftOut(shards) {
  return (
    shards.length > 0 &&
    html(
      "p",
      { class: "note warn" },
      `These figures leave out ${counted(shards.length, "shard")} that did not answer.`,
    )
  );
}
