// What surrounds every view: the top bar, the pool's figures and problems, and the sign-in form.

import { html } from "./dom.js";
import { amount, counted, percent, sum } from "./format.js";
import { card, note, tile } from "./parts.js";

/** @import {Status} from "./types.js" */

const TABS = { lanes: "Lanes", peers: "Peers", ledger: "Ledger" };
const MAX_PROBLEMS = 5;

function brand() {
  return html("h1", {}, html("img", { src: "page/icon.svg", alt: "" }), "allot");
}

/** @param {string} place */
export function topBar(place) {
  const tabs = Object.entries(TABS).map(([name, title]) =>
    html("a", { href: `#${name}`, "aria-current": name === place && "page" }, title),
  );
  const id = { id: "task-id", placeholder: "Task id", "aria-label": "Task id", required: true };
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
      problem && html("p", { class: "bad", role: "alert" }, problem),
    ),
  );
}

/**
 * @param {Status | undefined} status
 * @param {Error[]} failures
 */
export function problems(status, failures) {
  const stuck = [
    ...(status?.waiting_for ?? []),
    ...(status?.troubles ?? []).map(({ host, peer, what }) => `${host} (peer ${peer}) ${what}`),
  ];
  const lines = [
    ...new Set(failures.map((failure) => `Not up to date: ${failure.message}`)),
    ...(status?.ready === false ? ["This peer is not in touch with the pool."] : []),
    ...stuck.slice(0, MAX_PROBLEMS),
    ...(stuck.length > MAX_PROBLEMS
      ? [`"allot status" lists ${stuck.length - MAX_PROBLEMS} more.`]
      : []),
  ];
  return html(
    "ul",
    { id: "problems", role: "alert" },
    lines.map((line) => html("li", {}, line)),
  );
}

/** @param {Status} status */
export function summary(status) {
  const { lanes, shards, slots, slots_in_use: running = NaN, peers, epoch } = status;
  if (peers === 0) {
    return note("This peer is not in a pool now, so it has no figures. Open another peer's page.");
  }
  const backlogs = lanes.map((lane) => lane.waiting ?? NaN);
  const unknown = backlogs.filter(Number.isNaN).length;
  const among = `of ${counted(lanes.length, "lane")}`;
  const down = shards.filter((shard) => !shard.serving).length;
  return html(
    "div",
    { class: "tiles" },
    tile(
      "Slots in use",
      amount(running),
      `${Number.isNaN(running) ? "" : percent(running, slots)} of the pool's ${amount(slots)}` +
        (status.slots_suspended ? `; ${amount(status.slots_suspended)} suspended` : ""),
    ),
    tile(
      "Backlog",
      amount(sum(backlogs)),
      unknown > 0
        ? `${amount(unknown)} ${among} out of reach`
        : `tasks wait, in ${amount(backlogs.filter((waiting) => waiting > 0).length)} ${among}`,
    ),
    tile("Peers", amount(peers), `at epoch ${amount(epoch)}`),
    tile(
      "Shards serving",
      `${amount(shards.length - down)} of ${amount(shards.length)}`,
      down > 0 ? `${amount(down)} stuck` : "none is stuck",
      down > 0 ? "bad" : "",
    ),
  );
}
