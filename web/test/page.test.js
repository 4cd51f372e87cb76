import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launch, openTab, photograph, signIn } from "./browser.js";
import { LARGE_POOL } from "./large-pool.js";
import { startPool } from "./local-pool.js";

/** @import {Page} from "playwright-core" */
/** @import {TestContext} from "node:test" */

const HOSTILE = `<img src=x onerror="document.title='owned'"></pre><script>document.title='owned'</script>&amp;`;
const LANES = {
  web: { weight: 3, lanes: { search: { weight: 2 }, ads: { weight: 1 } } },
  batch: { weight: 1 },
  held: { weight: 1, paused: true },
};

/** @type {Awaited<ReturnType<typeof startPool>>} */
let pool;
/** @type {import("playwright-core").Browser} */
let browser;

before(async () => {
  browser = await launch();
  pool = await startPool(LANES, 4);
});

after(async () => {
  await pool?.stop();
  await browser?.close();
});

/** @param {TestContext} t */
async function visit(t, token = pool.token, url = pool.urls[0]) {
  const page = await openTab(t, browser, url, token);
  await signIn(page, token);
  return page;
}

/** @param {TestContext} t */
async function visitLargePool(t) {
  const page = await openTab(t, browser, pool.urls[0], pool.token);
  for (const [call, json] of Object.entries(LARGE_POOL)) {
    await page.route(`**/v1/${call}*`, (route) => route.fulfill({ json }));
  }
  await signIn(page, pool.token);
  return page;
}

/**
 * @param {Page} page
 * @param {string} id
 */
async function showTask(page, id) {
  await page.getByLabel("Task id").fill(id);
  await page.keyboard.press("Enter");
}

/**
 * @param {Page} page
 * @param {string | RegExp} text
 */
const see = (page, text) => page.getByText(text).filter({ visible: true }).first().waitFor();

/**
 * @param {Page} page
 * @param {string} lane
 */
const row = (page, lane) =>
  page.getByRole("row").filter({ has: page.getByText(lane, { exact: true }) });

/** @param {Page} page */
const laneNames = (page) => page.locator("td.lane :is(.fold, .leaf)").allTextContents();

test("a wrong token shows nothing, and signing out forgets a good one", async (t) => {
  const page = await visit(t, "not-the-token");
  await see(page, "The token is wrong");
  await photograph(page, "sign-in");
  await signIn(page, "“quoted”");
  await see(page, "only ASCII");
  await signIn(page, ` ${pool.token} `);
  await see(page, "Weight tree");
  await page.reload();
  await page.getByText("Sign out").click();
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
  assert.equal(await page.getByText("Weight tree").count(), 0);
});

test("the browser refuses markup from strings", async () => {
  const page = await browser.newPage();
  await page.goto(pool.urls[0]);
  const writing = page.evaluate(() => (document.body.innerHTML = "<b>bold</b>"));
  await assert.rejects(writing, /TrustedHTML/);
  await page.close();
});

test("a task's key, job, command and output stay text", async (t) => {
  const command = ["sh", "-c", 'printf "%s\\033[31m\\342\\200\\256é" "$0"; exit 3', HOSTILE];
  const id = await pool.submit({ lane: "batch", key: HOSTILE, job: HOSTILE, command, retries: 1 });
  const page = await visit(t);
  await showTask(page, id);
  await see(page, "Exit code");
  await see(page, "Attempt 2 on peer");
  assert.deepEqual((await page.locator("dd").allTextContents()).slice(0, 5), [
    "batch",
    HOSTILE,
    HOSTILE,
    JSON.stringify(command),
    "3",
  ]);
  await page.getByLabel("Attempt").selectOption("Attempt 1");
  assert.equal(await page.locator("pre").textContent(), `${HOSTILE}\\u001b[31m\\u202eé`);
  await photograph(page, "task");

  await showTask(page, HOSTILE);
  await see(page, "there is no task '<img");
  assert.equal(await page.locator("main img, main script").count(), 0);
  assert.equal(await page.title(), "allot");
});

test("long output is followed to its end while the task runs", async (t) => {
  const id = await pool.submit({ lane: "batch", command: ["sh", "-c", "seq 300000; sleep 600"] });
  const page = await visit(t);
  await showTask(page, id);
  await page.locator("pre", { hasText: "299999 300000" }).waitFor();
  await see(page, "Part is left out");
  await pool.call("POST", `/v1/tasks/${id}/cancel`);
  await see(page, "cancelled while running");
});

test("a borrower's tasks are shown as suspended when another lane wakes", async (t) => {
  /** @param {string} lane */
  const tasks = (lane) => Array(12).fill({ lane, job: "long", command: ["sleep", "600"] });
  /** @param {string} lane */
  const cancel = (lane) => pool.call("POST", "/v1/jobs/cancel", { lane, job: "long" });
  const ids = await Promise.all(tasks("batch").map((task) => pool.submit(task)));
  const page = await visit(t);
  await see(page, "100% of the pool's 12");
  await pool.submit(...tasks("web/search"));
  await see(page, /of the pool's 12; \d+ suspended/);
  await photograph(page, "suspended");

  const read = await Promise.all(ids.map((id) => pool.call("GET", `/v1/tasks/${id}`)));
  await showTask(page, read.find((task) => task.suspended).id);
  await page.locator(".badge.suspended").waitFor();
  await see(page, "It is suspended on peer");
  await photograph(page, "suspended-task");
  await cancel("batch");
  await page.locator("dt", { hasText: "Suspended" }).waitFor();
  await cancel("web/search");
});

test("standard error is shown apart", async (t) => {
  const id = await pool.submit({ lane: "batch", command: ["sh", "-c", "echo a; echo b >&2"] });
  const page = await visit(t);
  await showTask(page, id);
  await see(page, "Standard error");
  assert.deepEqual(await page.locator("pre").allTextContents(), ["a\n", "b\n"]);
});

test("a waiting task says why", async (t) => {
  const id = await pool.submit({ lane: "held", sleep_ms: 1 });
  const page = await visit(t);
  await showTask(page, id);
  await page.locator(".why", { hasText: "paused" }).waitFor();
});

test("every peer shows shares, waits, peers and the ledger", async (t) => {
  await pool.submit(...Array(20).fill({ lane: "web/search", sleep_ms: 600_000 }));
  for (const url of pool.urls) {
    const page = await visit(t, pool.token, url);
    for (const lane of ["web", "search"]) {
      await row(page, lane).getByLabel("12 slots of 12 due").waitFor();
      await row(page, lane).getByRole("cell", { name: "8", exact: true }).waitFor();
      await row(page, lane).getByText("≤").first().waitFor();
    }
    await page.getByRole("link", { name: "Peers" }).click();
    await see(page, "3 up");
    await see(page, "64 of 64");
    await page.getByRole("link", { name: "Ledger" }).click();
    await see(page, "within what was minted");
    await photograph(page, "ledger");
  }
});

test("a team sees only its own lanes and tasks, until its token is revoked", async (t) => {
  const { token } = await pool.call("POST", "/v1/tokens", { name: "ads", lane: "web/ads" });
  const foreign = await pool.submit({ lane: "held", key: "their-secret", sleep_ms: 1 });
  const page = await visit(t, token);
  await row(page, "web/ads").waitFor();
  assert.deepEqual(await laneNames(page), ["web/ads"]);
  await showTask(page, foreign);
  await see(page, "another team's");
  assert.doesNotMatch(await page.content(), /their-secret/);
  await pool.call("DELETE", "/v1/tokens/ads");
  await see(page, "was revoked");
});

test("when the peer stops answering, the page says so and keeps its figures", async (t) => {
  const page = await visit(t);
  await row(page, "batch").waitFor();
  await page.context().setOffline(true);
  await see(page, "this peer does not answer");
  assert.equal(await row(page, "batch").count(), 1);
  await page.context().setOffline(false);
  await page.locator("#problems").waitFor({ state: "hidden" });
});

test("of 1,000 lanes, the one that is behind is easy to find", async (t) => {
  const page = await visitLargePool(t);
  await see(page, "43 more");
  assert.equal((await laneNames(page)).length, 50);
  await page.getByLabel("Order").selectOption("Furthest behind");
  await page.getByRole("button", { name: "team-31" }).click();
  assert.deepEqual((await laneNames(page)).slice(0, 2), ["team-31", "lane-4"]);
  await row(page, "lane-4").getByText("50%").waitFor();
  await see(page, "team-0/lane-2 is 7 slots over its share; and 2 more lanes.");
  await photograph(page, "large-lanes");

  await page.getByLabel("Filter lanes").pressSequentially("team-7/");
  await page.waitForResponse("**/v1/status");
  await page.keyboard.type("lane-19");
  assert.deepEqual(await laneNames(page), ["team-7/lane-19"]);

  await page.setViewportSize({ width: 390, height: 800 });
  await photograph(page, "narrow");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
});

test("a backlog that is out of reach reads unknown, as does every sum over it", async (t) => {
  const page = await visitLargePool(t);
  const lanes = [{ lane: "team-0/lane-0" }, ...LARGE_POOL.status.lanes.slice(1)];
  const json = { ...LARGE_POOL.status, slots_in_use: undefined, lanes };
  await page.route("**/v1/status", (route) => route.fulfill({ json }));
  await see(page, "1 of 1,000 lanes out of reach");
  assert.equal(await page.locator(".tiles").getByText("unknown").count(), 2);
  assert.equal(await row(page, "team-0").getByText("unknown").count(), 4);
  assert.equal(await row(page, "team-1").getByText("unknown").count(), 0);
  await photograph(page, "unknown");
});

test("of 4,000 peers, those in trouble come first", async (t) => {
  const page = await visitLargePool(t);
  await page.getByRole("link", { name: "Peers" }).click();
  await see(page, "5 suspect");
  assert.equal(await page.locator(".squares i").count(), 4000);
  const states = await page.locator("td .badge").allTextContents();
  assert.deepEqual(states.slice(4, 7), ["suspect", "failing", "draining"]);
  await see(page, "<b>host9</b> (peer peer9) cannot start commands");
  assert.equal(await page.locator(".shards .bad").textContent(), "13not serving");
  await photograph(page, "large-peers");
  await page.getByLabel("Filter peers").fill("gpu");
  await row(page, "<b>gpu</b>").getByText("10.0.4.210:7001").waitFor();

  await page.getByRole("link", { name: "Ledger" }).click();
  await see(page, "more than was minted");
});
