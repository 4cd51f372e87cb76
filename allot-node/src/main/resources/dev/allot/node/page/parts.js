// Pieces that several views use.

import { chosen, query, setting } from "./address.js";
import { html } from "./dom.js";
import { amount, counted, moment, sentence } from "./format.js";

/** @import {Child} from "./dom.js" */
/** @import {Source} from "./sources.js" */

/**
 * @param {string} title
 * @param {Child[]} tools
 * @param {(Child | Child[])[]} body
 */
export function card(title, tools, ...body) {
  const header = html("header", {}, html("h2", {}, title), tools);
  return html("section", { class: "card", "data-key": title }, header, ...body);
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

/**
 * Says when these values were read, if any is old. It dims the card or the tiles that hold it.
 *
 * @param {(Source<any> | undefined)[]} sources
 */
export function asOf(...sources) {
  const times = sources.flatMap((source) => (source?.old ? source.readAtMs : []));
  return times.length > 0 && badge(`as of ${moment(Math.min(...times))}`, "as-of");
}

/** @param {Child[]} text */
export function note(...text) {
  return html("p", { class: "note" }, text);
}

/** @param {Child[]} text */
export function warning(...text) {
  return html("p", { class: "note warn" }, text);
}

/**
 * @param {Record<string, string | undefined>} address the view's name first
 * @param {Child} text
 */
export function link(address, text) {
  return html(
    "a",
    { href: `#${query(address)}`, title: typeof text === "string" && text.length > 12 && text },
    text,
  );
}

/** @param {string} lane */
export const laneLink = (lane, text = lane) => link({ lane }, text);

/** @param {{lane: string, job?: string}} work */
export const jobLink = ({ job, lane }) => job && link({ job, lane }, job);

/** @param {Record<string, Child>} values those that are missing are left out */
export function facts(values) {
  const known = Object.entries(values).filter(([, value]) => value || value === 0);
  return html(
    "dl",
    {},
    known.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]),
  );
}

/**
 * What stands in for a value that has not come, or has come from no shard that had anything.
 *
 * @param {Source<any>} source
 */
export function absence({ value, refusal, failure }) {
  if (refusal) {
    return html("p", { class: "refusal" }, sentence(refusal.message));
  }
  return failure || value ? unanswered() : note("Loading…");
}

export const unanswered = () => note("Unknown, as the pool does not answer.");

/**
 * @template T
 * @typedef {{title: string, cell: (row: T) => Child | Child[], class?: string, hint?: string}} Column
 *   A narrow window leaves out the columns of the class "extra".
 */

/**
 * How many rows of a table the reader has asked for.
 *
 * @param {string} name the table's
 * @param {number} first
 */
export const rowLimit = (name, first) => Math.max(first, Number(setting(`${name}-rows`)) || 0);

/**
 * @param {string} name the table's
 * @param {number} limit the present one
 */
export function showMore(name, limit) {
  return html("button", { class: "more", name: `${name}-rows`, value: 4 * limit }, "Show more");
}

/**
 * @template T
 * @param {string} name
 * @param {Column<T>[]} columns
 * @param {T[]} rows
 * @param {{key: (row: T) => string, first?: number, none?: string}} options
 *   `first` rows are drawn until the reader asks for more; `none` is said of an empty table
 */
export function table(name, columns, rows, { key, first = Infinity, none = "Nothing to show." }) {
  if (rows.length === 0) {
    return [note(none)];
  }
  const limit = rowLimit(name, first);
  const head = columns.map((column) =>
    html("th", { class: column.class, title: column.hint }, column.title),
  );
  const body = rows.slice(0, limit).map((row) =>
    html(
      "tr",
      { "data-key": key(row) },
      columns.map((column) => html("td", { class: column.class }, column.cell(row))),
    ),
  );
  const shown = `The first ${amount(limit)} of ${amount(rows.length)}.`;
  return [
    html(
      "div",
      { id: `${name}-table`, class: "table" },
      html("table", {}, html("thead", {}, html("tr", {}, head)), html("tbody", {}, body)),
    ),
    rows.length > limit && note(showMore(name, limit), shown),
  ];
}

/**
 * @param {string} name the setting's
 * @param {string} label
 */
export function filterBox(name, label) {
  const value = setting(name);
  return html("input", { name, type: "search", placeholder: label, "aria-label": label, value });
}

/**
 * Whether a text holds what was typed into a filter box, in any case.
 *
 * @param {string} name the setting's
 * @returns {(text: string) => boolean}
 */
export function matcher(name) {
  const wanted = setting(name).trim().toLowerCase();
  return (text) => text.toLowerCase().includes(wanted);
}

/**
 * @param {string} name the setting's
 * @param {string} label
 * @param {Record<string, {title: string}>} options
 */
export function choice(name, label, options) {
  const items = Object.entries(options).map(([value, { title }]) =>
    html("option", { value, selected: value === chosen(name, options) }, title),
  );
  return html("select", { id: name, name, "aria-label": label }, items);
}

/** @param {number[]} shards */
export function leftOut(shards = []) {
  const missing = `${counted(shards.length, "shard")} that did not answer`;
  return shards.length > 0 && warning(`This leaves out ${missing}.`);
}

/** @param {string} text one of the pool's messages, which have commands between backticks */
export function withCode(text) {
  return text.split("`").map((part, index) => (index % 2 ? html("code", {}, part) : part));
}
