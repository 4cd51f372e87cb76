// Picks the view from the address, keeps its figures fresh, and draws the page after each change.

import { Actions } from "./actions.js";
import { change, place, query } from "./address.js";
import { get, session } from "./api.js";
import { html, update } from "./dom.js";
import { signIn, summary, title, topBar } from "./frame.js";
import { jobView } from "./job-view.js";
import { jobList } from "./job-list.js";
import { laneView } from "./lane-view.js";
import { lanesView } from "./lanes-view.js";
import { ledgerView } from "./ledger-view.js";
import { peersView } from "./peers-view.js";
import { notices, problems } from "./problems.js";
import { Sources } from "./sources.js";
import { taskList } from "./task-list.js";
import { taskView } from "./task-view.js";
import { usageView } from "./usage-view.js";

/** @import {Pool, Status, View} from "./types.js" */

const POLL_MS = 250;
/** Far longer than a token, and far shorter than a header that a peer would not read. */
const MAX_TOKEN_CHARS = 1000;

/** @type {Record<string, View>} */
const VIEWS = {
  lanes: lanesView,
  lane: laneView,
  jobs: (sources) => [jobList(sources, {})],
  job: jobView,
  tasks: (sources) => [taskList(sources, {})],
  task: taskView,
  peers: peersView,
  usage: usageView,
  ledger: ledgerView,
};

let sources = session.token() ? new Sources() : undefined;
let actions = new Actions();
let signInProblem = "";
let drawnAges = "";
/** Counts the moves between addresses. Each gets new controls, which show its settings. */
let moves = 0;
/** @type {Record<string, string>} each view's last address, to which its tab leads back */
const addresses = {};

/**
 * @param {Omit<Pool, "tree" | "source"> | undefined} last
 * @returns {Promise<Omit<Pool, "tree" | "source">>}
 */
async function loadStatus(last) {
  return { status: await get("status"), lanesBefore: last?.status.lanes ?? [] };
}

/**
 * The tree changes only with the epoch. It is a source of its own, as a peer that is cut off gives
 * its status but no tree.
 *
 * @param {Sources} sources
 * @param {Status} status
 * @returns {Pool["tree"]}
 */
function readTree(sources, { epoch, peers }) {
  const load = async () => ({ ...(peers > 0 ? await get("lanes") : { lanes: {} }), epoch });
  return sources.read("lanes", { everyMs: Infinity, version: epoch, load });
}

const viewName = () => (Object.hasOwn(VIEWS, place()) ? place() : "lanes");

/** @param {Sources} sources */
function render(sources) {
  sources.beginDrawing();
  actions.beginDrawing();
  const name = viewName();
  addresses[name] = name === place() ? location.hash : `#${name}`;
  const source = sources.read("status", { everyMs: 2000, load: loadStatus, steady: true });
  const { value, failure } = source;
  sources.health.silent = source.late || !!failure?.cause;
  sources.health.whole = !!value?.status.shards.every((shard) => shard.serving);
  const pool = value && { ...value, source, tree: readTree(sources, value.status) };
  // Nothing else is asked until the first call has ended, as that finds out a wrong token.
  const view = (pool ? pool.status.peers > 0 : failure) && VIEWS[name](sources, pool, actions);
  const overview = pool && (!view || name === "lanes" || name === "peers");
  return [
    topBar(name, addresses),
    html(
      "main",
      {},
      problems(sources, pool?.status),
      overview && [notices(pool), summary(pool)],
      view && html("div", { id: `view-${moves}`, class: "view" }, view),
    ),
  ];
}

/** Values grow old while nothing happens, and that too must be drawn. */
const ages = () => [...(sources?.used ?? [])].map(({ old, late }) => [old, late]).join();

function draw() {
  update(document.body, html("body", {}, sources ? render(sources) : signIn(signInProblem)));
  document.getElementById("token")?.focus();
  document.title = sources ? title(viewName()) : "allot";
  drawnAges = ages();
}

function poll() {
  const polling = sources;
  if (!polling || document.hidden) {
    return;
  }
  if (ages() !== drawnAges) {
    draw();
  }
  for (const source of [...polling.used].filter((each) => each.due)) {
    source.refresh().then(() => {
      if (source.refusal?.status === 401 && polling === sources) {
        signOut(source.refusal.message);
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
  sources = undefined;
  actions = new Actions();
  signInProblem = problem;
}

/** @param {string} token */
function signInWith(token) {
  if (!token) {
    signOut("paste a token first");
  } else if (token.length > MAX_TOKEN_CHARS) {
    signOut("that is too long for a token");
  } else if (/^[!-~]+$/.test(token)) {
    session.begin(token);
    sources = new Sources();
  } else {
    signOut("a token has only ASCII letters, digits and punctuation");
  }
}

document.addEventListener("submit", (event) => {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.target);
  const text = form.querySelector("input")?.value.trim() ?? "";
  if (form.id === "sign-in") {
    signInWith(text);
    changed();
  } else if (text) {
    location.hash = query({ task: text });
  }
});

/** @param {EventTarget | null} target a control, whose name is that of a setting */
function take(target) {
  const { name, value } = /** @type {HTMLInputElement} */ (target);
  if (name) {
    change(name, value);
    changed();
  }
}

document.addEventListener("input", ({ target }) => take(target));

document.addEventListener("click", ({ target, detail: clicks }) => {
  const button = target instanceof Element ? target.closest("button") : null;
  if (button?.id === "sign-out") {
    // Whoever signs in next must not get this user's views and filters.
    Object.keys(addresses).forEach((name) => delete addresses[name]);
    history.replaceState(null, "", location.pathname);
    signOut("");
    changed();
  } else if (button?.name) {
    take(button);
  } else if (button && clicks < 2) {
    // The second click of a pair on "Hold" would land on "Release".
    const outcome = button.parentElement?.querySelector("[role=status]");
    actions.press(button)?.then(() => {
      sources?.readAgain();
      changed();
      // The button was disabled meanwhile, and may be gone.
      if (document.activeElement === document.body && outcome instanceof HTMLElement) {
        outcome.focus({ preventScroll: true });
      }
    });
    draw();
  }
});

addEventListener("hashchange", () => {
  moves++;
  actions.forgetOutcomes();
  scrollTo(0, 0);
  changed();
});

document.addEventListener("visibilitychange", poll);
setInterval(poll, POLL_MS);
changed();
