// Picks the view from the address, keeps its figures fresh, and draws the page after each change.

import { get, Polled, session, Unauthorized } from "./api.js";
import { html, update } from "./dom.js";
import { problems, signIn, summary, topBar } from "./frame.js";
import { LanesView } from "./lanes-view.js";
import { LedgerView } from "./ledger-view.js";
import { PeersView } from "./peers-view.js";
import { TaskView } from "./task-view.js";

/** @import {Status} from "./types.js" */
/** @import {Child} from "./dom.js" */

/**
 * @typedef {object} View
 * @property {Record<string, string>} settings the value of each of its controls, by their ids
 * @property {() => Polled<any>[]} sources what it needs read now
 * @property {(status: Status) => Child[]} render
 * @property {(button: HTMLButtonElement) => void} [press]
 */

const POLL_MS = 250;

/** All that was read with one token. It is dropped with the token. */
class Visit {
  /** @type {Polled<Status>} */
  status = new Polled(() => get("status"), 2000);
  /** @type {Map<string, View>} */
  #tabs = new Map(
    Object.entries({ lanes: new LanesView(), peers: new PeersView(), ledger: new LedgerView() }),
  );
  place = "lanes";
  /** @type {View} */
  view = new LanesView();

  constructor() {
    this.follow();
  }

  follow() {
    const address = new URLSearchParams(location.hash.slice(1));
    const task = address.get("task");
    const tab = [...this.#tabs.keys()].find((name) => address.has(name)) ?? "lanes";
    this.place = task ? "task" : tab;
    this.view = this.#tabs.get(this.place) ?? new TaskView(task ?? "");
  }

  /** Nothing else is asked until the token has proved good. */
  sources() {
    return [this.status, ...(this.status.value ? this.view.sources() : [])];
  }

  render() {
    const status = this.status.value;
    const failures = this.sources().flatMap((source) => source.failure ?? []);
    return [
      topBar(this.place),
      html(
        "main",
        {},
        problems(status, failures),
        status && summary(status),
        status && html("div", { id: this.place, class: "view" }, this.view.render(status)),
      ),
    ];
  }
}

let visit = session.token() ? new Visit() : undefined;
let signInProblem = "";

function draw() {
  update(document.body, html("body", {}, visit ? visit.render() : signIn(signInProblem)));
}

function poll() {
  const polling = visit;
  if (!polling || document.hidden) {
    return;
  }
  for (const source of polling.sources().filter((each) => each.due)) {
    source.refresh().then(() => {
      if (source.failure instanceof Unauthorized && polling === visit) {
        signOut("The token is wrong, or was revoked.");
      }
      changed();
    });
  }
}

function changed() {
  draw();
  poll();
}

/** @param {string} problem */
function signOut(problem) {
  session.end();
  visit = undefined;
  signInProblem = problem;
}

/** @param {string} token */
function signInWith(token) {
  if (/^[!-~]+$/.test(token)) {
    session.begin(token);
    visit = new Visit();
  } else {
    signOut("A token has only ASCII letters, digits and punctuation.");
  }
}

document.addEventListener("submit", (event) => {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.target);
  const text = form.querySelector("input")?.value.trim() ?? "";
  if (form.id === "sign-in") {
    signInWith(text);
    changed();
  } else {
    location.hash = new URLSearchParams({ task: text }).toString();
  }
});

document.addEventListener("input", (event) => {
  const { id, value } = /** @type {HTMLInputElement} */ (event.target);
  if (visit && id in visit.view.settings) {
    visit.view.settings[id] = value;
    changed();
  }
});

document.addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement && !target.form) {
    if (target.id === "sign-out") {
      signOut("");
    } else {
      visit?.view.press?.(target);
    }
    changed();
  }
});

addEventListener("hashchange", () => {
  visit?.follow();
  changed();
});

setInterval(poll, POLL_MS);
changed();
