// Signing in, and the views of the whole pool.

import assert from "node:assert/strict";
import { test } from "node:test";
import { find, follow, inspect, laneNames, NARROW, row, see, signIn } from "./browser.js";
import { LARGE_POOL } from "./large-pool.js";
import { usePool } from "./local-pool.js";

const LANES = {
  web: { weight: 3, lanes: { search: { weight: 2 }, ads: { weight: 1 } } },
  batch: { weight: 1 },
  held: { weight: 1, paused: true },
};

const UNAVAILABLE = { status: 503, json: { error: { message: "no answer" } } };

const { pool, visit, newPage } = usePool(LANES);

let fills = 0;

/**
 * Sends tasks that last until the test ends.
 *
 * @param {import("node:test").TestContext} t
 * @param {string} lane
 * @param {number} count
 */
function fill(t, lane, count) {
  // A cancelled job takes no more tasks, so each has a name of its own.
  const job = `long-${++fills}`;
  t.after(() => pool.call("POST", "/v1/jobs/cancel", { lane, job }));
  return pool.submit(...Array(count).fill({ lane, job, sleep_ms: 600_000 }));
}

test("a wrong token shows nothing, and signing out forgets a good one", async (t) => {
  const page = await visit(t, { token: "not-the-token" });
  await see(page, "The token is wrong");
  await inspect(page, "sign-in");
  await signIn(page, "“quoted”");
  await see(page, "only ASCII");
  await signIn(page, " ");
  await see(page, "Paste a token first");
  await signIn(page, ` ${pool.token} `);
  await see(page, "Nothing has run in this period");
  await page.reload();
  await page.getByText("Sign out").click();
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
  assert.equal(await page.getByText("Weight tree").count(), 0);
});

test("an expired token is called that", async (t) => {
  const wanted = { name: "brief", lane: "batch", expires_in: "2s" };
  const page = await visit(t, await pool.call("POST", "/v1/tokens", wanted));
  await see(page, "The token 'brief' has expired.");
});

test("the browser refuses markup from strings", async () => {
  const page = await newPage();
  await page.goto(pool.urls[0]);
  const writing = page.evaluate(() => (document.body.innerHTML = "<b>bold</b>"));
  await assert.rejects(writing, /TrustedHTML/);
  await page.close();
});

test("every peer shows shares, waits, peers and the ledger", async (t) => {
  await fill(t, "web/search", 20);
  for (const url of pool.urls) {
    const page = await visit(t, { url });
    for (const lane of ["web", "search"]) {
      await row(page, lane).getByLabel("12 slots of 12 due").waitFor();
      await row(page, lane).getByRole("cell", { name: "8", exact: true }).waitFor();
      await see(row(page, lane), "≤");
    }
    await page.locator("svg.stack").waitFor();
    await inspect(page, "lanes");
    await follow(page, "Peers");
    await see(page, "3 up");
    await see(page, "64 of 64");
    await follow(page, "Ledger");
    await see(page, "within what was minted");
    await inspect(page, "ledger");
  }
});

test("a team sees only its own lanes, tasks and figures, until its token is revoked", async (t) => {
  await fill(t, "batch", 12);
  const { token } = await pool.call("POST", "/v1/tokens", { name: "ads", lane: "web/ads" });
  const foreign = await pool.submit({ lane: "held", key: "their-secret", sleep_ms: 1 });
  const page = await visit(t, { token });
  await see(page, "all teams use 12 of the pool's 12 slots");
  assert.equal(await page.locator(".tile strong").first().textContent(), "0");
  assert.deepEqual(await laneNames(page), ["web/ads"]);
  await follow(page, "Jobs");
  await see(page, "There are no jobs.");
  await find(page, foreign);
  await see(page, "another team's");
  assert.doesNotMatch(await page.content(), /their-secret/);
  await pool.call("DELETE", "/v1/tokens/ads");
  await see(page, "was revoked");
});

test("a new lane is never shown as removed, and a busy lane that gets one keeps its work", async (t) => {
  await fill(t, "batch", 5);
  const page = await visit(t);
  await row(page, "batch").getByLabel("5 slots of 5 due").waitFor();
  const lanes = { ...LANES, batch: { weight: 1, lanes: { nightly: { weight: 1 } } } };
  await pool.call("PUT", "/v1/lanes?force=true", { lanes });
  await see(page, "nightly");
  assert.equal(await page.getByText("removed").count(), 0);
  await row(page, "batch").getByLabel("5 slots of 5 due").waitFor();
  const names = await laneNames(page);
  assert.deepEqual(names.slice(names.indexOf("batch")).slice(0, 3), [
    "batch",
    "nightly",
    "its own",
  ]);
  await inspect(page, "child");
});

test("when the peer stops answering, the page says so and keeps its figures", async (t) => {
  const page = await visit(t);
  await row(page, "held").waitFor();
  await page.context().setOffline(true);
  await see(page, "this peer does not answer");
  assert.equal(await row(page, "held").count(), 1);
  await page.locator(".tiles .as-of").waitFor();
  await page.context().setOffline(false);
  await page.locator(".as-of").first().waitFor({ state: "detached" });
  await page.locator("#problems").waitFor({ state: "hidden" });
});

test("a tree that is slow or fails costs only the weights, until it comes", async (t) => {
  const page = await visit(t);
  await row(page, "held").waitFor();
  await page.route("**/v1/lanes", () => {});
  await page.reload();
  await see(page, "all are up");
  await follow(page, "Peers");
  await see(page, "3 up");
  assert.equal(await page.getByText(/Not up to date|does not answer/).count(), 0);

  await follow(page, "Lanes");
  await page.route("**/v1/lanes", (route) => route.fulfill(UNAVAILABLE));
  await page.reload();
  await see(row(page, "web/search"), "unknown");
  assert.equal(await page.getByText("removed").count(), 0);
  await page.unrouteAll();
  await see(row(page, "held"), "paused");
  await page.locator("#problems").waitFor({ state: "hidden" });
});

test("without the status, each view shows what its own calls give", async (t) => {
  await fill(t, "web/search", 1);
  const page = await visit(t);
  await page.route("**/v1/status", (route) => route.fulfill(UNAVAILABLE));
  await page.reload();
  await see(page, "Not up to date: no answer");
  await see(page, "Unknown, as the pool does not answer.");
  for (const [tab, text] of [
    ["Peers", "3 up"],
    ["Ledger", "within what was minted"],
    ["Usage", "Charged for finished tasks"],
    ["Tasks", "web/search"],
    ["web/search", "Lane web/search"],
    [`long-${fills}`, "Likely finish"],
  ]) {
    await follow(page, tab);
    await see(page, text);
  }
});

test("of 1,000 lanes, the one that is behind comes first, also after a reload", async (t) => {
  const page = await visit(t, { replies: LARGE_POOL });
  await see(page, "43 more");
  assert.equal((await laneNames(page)).length, 50);
  await page.getByLabel("Lanes under team-1", { exact: true }).click();
  await see(row(page, "lane-1"), "held back by memory");
  await inspect(page, "large-lanes");

  await page.getByLabel("Order").selectOption("Furthest behind");
  await page.getByLabel("Period").selectOption("Last day");
  await page.getByLabel("Filter lanes").pressSequentially("team-3");
  await page.waitForResponse("**/v1/status");
  await page.keyboard.type("1/");
  await page.reload();
  await see(row(page, "team-31/lane-4"), "50%");
  const names = await laneNames(page);
  assert.deepEqual([names[0], names.length], ["team-31/lane-4", 20]);
  assert.equal(await page.getByLabel("Period").inputValue(), "1d");
});

test("a lane that is short only for this instant does not rank as furthest behind", async (t) => {
  const page = await visit(t, { replies: LARGE_POOL });
  await page.getByLabel("Order").selectOption("Furthest behind");
  await see(row(page, "team-31/lane-4"), "50%");
  assert.equal((await laneNames(page))[0], "team-31/lane-4");
});

test("a lane that has its share in turns is not just called short", async (t) => {
  const lanes = [{ lane: "team-2/lane-2", due: 3, running: 0, waiting: 9 }];
  const status = { ...LARGE_POOL.status, lanes };
  const page = await visit(t, { replies: { ...LARGE_POOL, status } });
  await see(page, "team-2/lane-2 by 3 slots (but served in full over the period)");
});

test("it names who waits and why, and who gives way to whom", async (t) => {
  const page = await visit(t, { replies: LARGE_POOL });
  await see(page, "Short of their share: team-1/lane-1 by 40 slots (held back by memory).");
  await see(page, "team-0/lane-2 by 7 slots and 2 more.");
  await see(page, /team-0\/lane-1 are slowed by 350 slots to make way for team-2\/lane-0, since/);
  await see(row(page, "team-0"), "slowed by 350 slots");
});

test("on a phone, figures are in view, and a line that goes moves neither scroll nor focus", async (t) => {
  const replies = { ...LARGE_POOL };
  const page = await visit(t, { replies });
  // At the usual width of a phone, the table fits and does not scroll.
  const width = 320;
  await page.setViewportSize({ ...NARROW, width });
  const cells = row(page, "team-1").getByRole("cell");
  /** @param {number} index */
  const inView = async (index) => {
    const box = await cells.nth(index).boundingBox();
    return !!box && box.x >= 0 && box.x + box.width <= width;
  };
  assert.ok(await inView(3));
  await cells.getByRole("link").focus();
  const table = page.locator("#lane-table");
  const scrolled = await table.evaluate((each) => ((each.scrollLeft = 1000), each.scrollLeft));
  assert.ok(scrolled > 0 && (await inView(0)));

  const lanes = replies.status.lanes.map((lane) => ({ ...lane, waiting: 0, held_by: undefined }));
  replies.status = { ...replies.status, lanes, borrowers: [], waiting_for: [], troubles: [] };
  await page.getByText("Short of their share").waitFor({ state: "detached" });
  assert.ok((await table.evaluate((each) => each.scrollLeft)) > 0);
  assert.equal(await page.evaluate(() => document.activeElement?.textContent), "team-1");
});

test("a backlog that is out of reach reads unknown, as does every sum over it", async (t) => {
  const lanes = [{ lane: "team-0/lane-0" }, ...LARGE_POOL.status.lanes.slice(1)];
  const status = { ...LARGE_POOL.status, slots_in_use: undefined, lanes };
  const page = await visit(t, { replies: { ...LARGE_POOL, status } });
  await see(page, "1 of 1,000 lanes out of reach");
  assert.equal(await page.locator(".tiles").getByText("unknown").count(), 2);
  assert.equal(await row(page, "team-0").getByText("unknown").count(), 3);
  assert.equal(await row(page, "team-1").getByText("unknown").count(), 0);
});

test("of 4,000 peers, those in trouble come first, and the rest can be had", async (t) => {
  const page = await visit(t, { replies: LARGE_POOL });
  await follow(page, "Peers");
  await see(page, "3,995 of 4,000");
  await see(page, /Not answering: node-799 .* and 2 more\./);
  await page.locator(".squares").first().waitFor();
  assert.equal(await page.locator(".squares i").count(), 4000);
  const states = await page.locator("td .badge").allTextContents();
  assert.deepEqual(states.slice(4, 7), ["suspect", "failing", "draining"]);
  await see(page, "<b>host9</b> (peer peer9) cannot start commands");
  assert.equal(await page.locator(".shards .bad").textContent(), "13not serving");
  await inspect(page, "large-peers");
  await page.getByText("Show more").click();
  await see(page, "The first 200 of 4,000.");
  await page.getByLabel("Filter peers").fill("gpu");
  await see(row(page, "<b>gpu</b>"), "10.0.4.210:7001");

  await follow(page, "Ledger");
  await see(page, "more than was minted");
});
