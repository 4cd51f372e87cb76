// What can be done from the page, what it says of the pool's upkeep, and the end of its own peer.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { faintBadges, find, follow, inspect, laneNames, NARROW, row, see } from "./browser.js";
import { LARGE_POOL } from "./large-pool.js";
import { usePool } from "./local-pool.js";

/** @import {Page} from "playwright-core" */

const { pool, visit } = usePool({
  batch: { weight: 1 },
  web: { weight: 1, lanes: { search: { weight: 1 } } },
});

/** @param {string} script */
const shell = (script) => ({ lane: "batch", command: ["sh", "-c", script] });

/** @param {string} job */
const readJob = async (job) =>
  (await pool.call("GET", `/v1/jobs?${new URLSearchParams({ job })}`)).jobs[0];

/** @type {(page: Page, name: string) => import("playwright-core").Locator} */
const button = (page, name) => page.getByRole("button", { name, exact: true });

/** @type {(page: Page, name: string) => Promise<void>} */
const press = (page, name) => button(page, name).click();

/**
 * Presses a button, answers its question, and returns that.
 *
 * @param {Page} page
 * @param {string} name
 * @param {"accept" | "dismiss"} answer
 */
async function pressAnd(page, name, answer) {
  const asked = page.waitForEvent("dialog").then(async (dialog) => {
    await dialog[answer]();
    return dialog.message();
  });
  await press(page, name);
  return asked;
}

/** @param {Page} page */
async function download(page) {
  const [file] = await Promise.all([page.waitForEvent("download"), press(page, "Download")]);
  return readFile(await file.path());
}

test("a job is held, released and, once that is confirmed, cancelled", async (t) => {
  const job = `<b>"a" & 'b'</b>`;
  await pool.submit(...Array(3).fill({ lane: "batch", job, sleep_ms: 600_000, max_running: 1 }));
  const page = await visit(t);
  await find(page, String((await readJob(job)).id));
  await see(page, "1 running");
  await press(page, "Hold");
  await see(page, "2 held");
  await row(page, "held").nth(1).waitFor();
  await inspect(page, "held");
  await press(page, "Release");
  await see(page, "2 waiting");

  assert.ok((await pressAnd(page, "Cancel job", "dismiss")).includes(`${job} in lane batch`));
  await row(page, "waiting").getByRole("link").first().click();
  await see(page, "runs at most 1 task at once");
  await pressAnd(page, "Cancel task", "accept");
  await page.locator(".badge.cancelled").waitFor();
  assert.equal((await readJob(job)).cancelled, 1);

  await follow(page, job);
  await pressAnd(page, "Cancel job", "accept");
  await see(page, "3 cancelled");
  await page.locator("[role=status]:focus").waitFor();
  assert.equal(await page.locator("main b").count(), 0);
});

test("a task that waits again says how its last attempt ended", async (t) => {
  const id = await pool.submit({ ...shell("sleep 600"), job: "again", requeueable: true });
  t.after(() => pool.call("POST", "/v1/jobs/cancel", { lane: "batch", job: "again" }));
  const page = await visit(t);
  await find(page, "again");
  await see(page, "1 running");
  await pool.call("POST", "/v1/jobs/change", { lane: "batch", job: "again", held: true });
  await pool.call("POST", `/v1/tasks/${id}/requeue`, { attempt: 1 });
  await see(row(page, "held"), /requeued/);
});

test("a rerun mends a job and brings along its follower", async (t) => {
  await pool.submit({ ...shell('echo "$ALLOT_TASK_KEY" | grep -q rerun'), job: "flaky" });
  const last = await pool.submit({ ...shell("true"), job: "report", after: ["flaky"] });
  await pool.call("GET", `/v1/tasks/${last}?wait=60s`);
  const page = await visit(t);
  await find(page, "flaky");
  assert.match(await pressAnd(page, "Rerun with followers", "accept"), /^Rerun 1 task of/);
  await see(page, "flaky.rerun-1 repeats 1 task. It is followed by report.rerun-1.");
  await see(page, "mended by a rerun");
  await inspect(page, "mended");
  await find(page, "report");
  await see(page, "report.rerun-1 repeats the tasks that did not succeed");
  await see(page, "mended by a rerun");
});

test("a task is rerun once, though the first answer is lost", async (t) => {
  const id = await pool.submit({ ...shell('echo "$WORD"; exit 3'), env: { WORD: "kept" } });
  const page = await visit(t);
  await find(page, id);
  await page.route("**/v1/tasks", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await pressAnd(page, "Rerun", "accept");
  await see(page, "How far it got is unknown.");
  const again = await pool.call("GET", `/v1/tasks/rerun:${id}?wait=60s`);
  assert.equal(again.result.output, "kept\n");
  await pressAnd(page, "Rerun", "accept");
  await see(page, `The task ${again.id} repeats it.`);
});

test("a task whose rerun has failed can be rerun again", async (t) => {
  const page = await visit(t);
  page.on("dialog", (dialog) => dialog.accept());
  await find(page, await pool.submit({ lane: "batch", command: ["false"] }));
  async function rerun() {
    const answer = page.waitForResponse("**/v1/tasks");
    await button(page, "Rerun").click();
    const [{ id }] = (await (await answer).json()).tasks;
    await pool.call("GET", `/v1/tasks/${id}?wait=60s`);
    return id;
  }

  assert.notEqual(await rerun(), await rerun());
});

test("a held job with no waiting task can be released", async (t) => {
  const job = { lane: "batch", job: "retrying" };
  await pool.submit({ ...job, sleep_ms: 600_000, retries: 3 });
  const page = await visit(t);
  await find(page, job.job);
  await see(page, "1 running");
  await pool.call("POST", "/v1/jobs/change", { ...job, held: true });
  await page.reload();
  await button(page, "Cancel job").waitFor();

  assert.equal(await button(page, "Release").count(), 1);
});

test("a job that was released elsewhere is not called held", async (t) => {
  const job = { lane: "batch", job: "stuck" };
  await pool.submit({ ...job, sleep_ms: 1, needs: ["nowhere"] });
  const page = await visit(t);
  await find(page, job.job);
  await button(page, "Hold").click();
  await button(page, "Release").waitFor();
  await see(page, "The job is held.");
  await pool.call("POST", "/v1/jobs/change", { ...job, held: false });
  await button(page, "Hold").waitFor();

  assert.equal(await page.getByText("The job is held.").count(), 0);
});

test("a phone shows a lane's wait with its unit", async (t) => {
  const id = await pool.submit({ lane: "batch", sleep_ms: 1 });
  await pool.call("GET", `/v1/tasks/${id}?wait=60s`);
  const page = await visit(t);
  await page.setViewportSize(NARROW);
  const waits = row(page, "batch").getByText("≤").filter({ visible: true });
  await waits.first().waitFor();

  const edges = await waits.evaluateAll((all) => all.map((it) => it.getBoundingClientRect().right));
  assert.ok(Math.max(...edges) <= NARROW.width, `the waits end at ${edges.join(" and ")} px`);
});

test("a team's token gets the buttons, unless it is read-only", async (t) => {
  await pool.submit({ lane: "batch", job: "parked", sleep_ms: 1, hold: true });
  for (const read_only of [true, false]) {
    const wanted = { name: `only-${read_only}`, lane: "batch", read_only };
    const page = await visit(t, await pool.call("POST", "/v1/tokens", wanted));
    const rights = page.waitForResponse("**/v1/rights");
    await find(page, "parked");
    assert.deepEqual(await (await rights).json(), { may_change: !read_only, lane: "batch" });
    if (read_only) {
      await page.waitForResponse("**/v1/status");
      assert.equal(await page.locator(".actions").count(), 0);
    } else {
      await press(page, "Release");
      await see(page, "1 succeeded");
    }
  }
});

test("a handler that was not needed is skipped, and a job that lacks tasks says so", async (t) => {
  await pool.submit(
    { ...shell("true"), job: "fine" },
    { ...shell("true"), job: "half", job_size: 2 },
  );
  await pool.submit({ ...shell("true"), job: "alarm", after_failure: ["fine"] });
  const page = await visit(t);
  await find(page, "alarm");
  await see(page, "1 skipped");
  await page.locator(".badge.skipped").nth(1).waitFor();
  await find(page, "half");
  await see(page, "Not all of its tasks have been sent.");
});

test("long output is read from its start, and saved byte for byte", async (t) => {
  const id = await pool.submit(shell(String.raw`seq 100000; printf '\377\0'`));
  await pool.call("GET", `/v1/tasks/${id}?wait=60s`);
  const lines = Array.from({ length: 100_000 }, (_, line) => `${line + 1}\n`).join("");
  const page = await visit(t);
  await find(page, id);
  await page.locator("pre", { hasText: "99999 100000" }).waitFor();
  let shown = "";
  for (const part of ["p1", "p2", "end"]) {
    await page.getByLabel("Part").selectOption(part);
    assert.equal(await page.locator("pre").evaluate((it) => it.scrollTop > 0), part === "end");
    shown += await page.locator("pre").textContent();
  }
  assert.ok(shown.startsWith(lines));
  assert.ok((await download(page)).equals(Buffer.from(`${lines}\xff\0`, "latin1")));
  await inspect(page, "parts");
});

test("a download says how much the pool did not keep", async (t) => {
  const id = await pool.submit(shell(`yes ${"x".repeat(99)} | head -c 12000000`));
  await pool.call("GET", `/v1/tasks/${id}?wait=60s`);
  const page = await visit(t);
  await find(page, id);
  await see(page, /Some output before part \d was not kept/);
  const missing = 12_000_000 - (await download(page)).length;
  await see(page, `It lacks ${missing.toLocaleString("en")} bytes`);
});

test("waits are charted for the chosen period and lane", async (t) => {
  const id = await pool.submit({ lane: "web/search", sleep_ms: 1 });
  await pool.call("GET", `/v1/tasks/${id}?wait=60s`);
  const page = await visit(t);
  await page.locator("svg.bars g").first().waitFor();
  await inspect(page, "waits");
  await follow(page, "web");
  await see(page, "Lane web");
  assert.equal(await page.title(), "Lane web · allot");
  const asked = page.waitForResponse(/waits\?since=1d&lane=web$/);
  await page.getByLabel("Period").selectOption("Last day");
  assert.equal((await (await asked).json()).history.step_ms, 3_600_000);
  assert.match((await page.locator("svg.bars g").textContent()) ?? "", /: 1 start, p50 ≤/);
});

test("lanes are ranked by the slots they lack, and one that got nothing has a chart", async (t) => {
  const [tiny, short] = ["batch", "web/search"];
  /** @type {(lane: string, due: number, received: number) => object} */
  const steady = (lane, due, received) => ({
    lane,
    due_ms: Array(60).fill(due * 60_000),
    received_ms: Array(60).fill(received * 60_000),
    evicted_ms: [received * 60_000],
  });
  const lanes = [
    { lane: tiny, due: 0.04, running: 0, waiting: 1 },
    { lane: short, due: 8, running: 4, waiting: 1 },
  ];
  const replies = {
    status: { ...(await pool.call("GET", "/v1/status")), lanes },
    usage: { ...LARGE_POOL.usage, lanes: [steady(tiny, 0.04, 0), steady(short, 8, 4)] },
  };
  const page = await visit(t, { replies });
  await page.getByLabel("Period").selectOption("Last day");
  await page.getByLabel("Order").selectOption("Furthest behind");
  await see(page, "Evictions threw away 4 slot-min of web/search");
  await row(page, short).waitFor();
  assert.deepEqual(await laneNames(page), [short, tiny]);
  await see(page, "Slots lacked");

  // All shards serve, so the gap is asked for again long before the day's next reading.
  await see(page, "This leaves out 1 shard");
  replies.usage = { ...replies.usage, unreachable_shards: [] };
  await page.getByText("This leaves out").waitFor({ state: "detached" });
  await follow(page, tiny);
  await see(page, "Lane batch");
  await page.locator("svg.stack").waitFor();
});

test("the ledger counts each slot-second once, and every badge can be read", async (t) => {
  const lanes = {
    web: { spent_ms: 600 },
    "web/search": { spent_ms: 600 },
    batch: { spent_ms: 400 },
    "batch/new": { spent_ms: 100 },
  };
  const ledger = { ...LARGE_POOL.ledger, spent_ms: 1000, lanes, holders: [] };
  const page = await visit(t, { replies: { ledger } });
  await follow(page, "Ledger");
  await row(page, "batch/new").waitFor();
  const parts = await page.locator("#spender-table td:last-child").allTextContents();
  assert.deepEqual(parts, ["60%", "30%", "10%"]);
  assert.deepEqual(
    await faintBadges(page, ["running", "up", "waiting", "failed", "plain", "skipped"]),
    [],
  );
});

test("a fleet in the middle of an upgrade shows its workers, stops and risks", async (t) => {
  const peers = LARGE_POOL.peers.peers.map((peer, index) => ({
    ...peer,
    url: index === 1 ? "javascript:alert(1)" : `https://${peer.host}:8001`,
    worker_only: index >= 5,
    state: index === 2 ? "stopping" : "up",
  }));
  const replies = {
    ...LARGE_POOL,
    peers: { ...LARGE_POOL.peers, peers },
    status: {
      ...LARGE_POOL.status,
      unavailable: [peers[2]],
      upgrade: "run `allot upgrade finish`",
      risks: ["The loss of zone <b>0</b> would stop the pool.", "vm is away."],
    },
    stops: {
      stops: [{ ...peers[2], stage: "ready", restart: true, since_ms: Date.now() }],
      held_by: ["node-3 is not back"],
      stuck: true,
    },
  };
  const page = await visit(t, { replies });
  await follow(page, "Peers");
  await see(page, "Squares: 5 stable peers. Circles: 3,995 worker-only peers");
  await see(page, "Run allot upgrade finish.");
  await see(page, "The loss of zone <b>0</b> would stop the pool.");
  await see(page, /^vm is away/);
  await see(page, "Stopping: node-2");
  await see(row(page, "restart"), "waits for leave to stop");
  await see(page, /^node-3 is not back/);
  await row(page, "node-2").getByRole("link", { name: "https://node-2:8001" }).waitFor();
  assert.equal(await page.locator('a[href^="javascript"]').count(), 0);
  await inspect(page, "fleet");
  await page.getByLabel("Filter peers").fill("stable");
  assert.equal(await page.locator("#peer-table tbody tr").count(), 5);
});

test("when its own peer stops and then dies, nothing looks live, and others are offered", async (t) => {
  const ticking = { ...shell("while sleep 1; do echo tick; done"), job: "long" };
  const id = await pool.submit(ticking, ...Array(40).fill({ ...ticking, hold: true }));
  const [job, task] = [await visit(t), await visit(t)];
  await see(job, "all are up");
  await find(job, "long");
  await find(task, id);
  await see(task.locator("pre"), "tick");
  await job.locator("tbody tr").nth(40).scrollIntoViewIfNeeded();

  await pool.signalFirst("SIGSTOP");
  // These words are said only until the first call times out.
  await see(job, "this peer is slow to answer, or has stopped");
  await see(task, "This is not being followed now.");

  await pool.signalFirst("SIGKILL");
  await see(job, "this peer does not answer");
  const banner = await job.locator("#problems").boundingBox();
  assert.ok((await job.evaluate(() => scrollY)) > 500 && banner && banner.y >= 0);
  assert.equal(await job.locator(".card:not(:has(.as-of))").count(), 0);
  const table = await job.locator("tbody").textContent();
  for (let tries = 0; tries < 2; tries++) {
    await job.waitForEvent("requestfailed", (request) => request.url().endsWith("/status"));
  }
  assert.equal(await job.locator("tbody").textContent(), table);
  const offered = await job
    .locator(".way-on a")
    .evaluateAll((all) => all.map((each) => each.getAttribute("href")));
  assert.deepEqual(
    offered.sort(),
    pool.urls
      .slice(1)
      .map((url) => `${url}/#job=long`)
      .sort(),
  );
  await inspect(task, "stale-task");
  await follow(job, "Lanes");
  await job.locator(".tiles .as-of").waitFor();
  assert.equal(await job.getByText("all are up").count(), 0);
  await inspect(job, "stale-lanes");
});
