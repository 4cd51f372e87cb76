// The page must not show old figures as new, or a text as another text.

import assert from "node:assert/strict";
import { test } from "node:test";
import { find, follow, laneNames, NARROW, row, see, signIn } from "./browser.js";
import { LARGE_POOL } from "./large-pool.js";
import { usePool } from "./local-pool.js";

const UNAVAILABLE = { status: 503, json: { error: { message: "this peer is cut off" } } };

const { pool, visit, newPage } = usePool({
  batch: { weight: 1 },
  held: { weight: 1, paused: true, lanes: { child: { weight: 1 } } },
});

/** @param {string} printed */
const printing = (printed) => ({ lane: "batch", command: ["printf", printed] });

test("figures that cannot be read again are called old", async (t) => {
  await pool.submit({ lane: "held/child", job: "stale", sleep_ms: 1 });
  const page = await visit(t);
  await follow(page, "Jobs");
  await row(page, "stale").waitFor();

  const status = await pool.call("GET", "/v1/status");
  const cutOff = { ...status, ready: false, waiting_for: ["This peer is cut off."] };
  await page.route("**/v1/status", (route) => route.fulfill({ json: cutOff }));
  await see(page, "This peer is cut off.");
  await page.route("**/v1/jobs*", (route) => route.fulfill(UNAVAILABLE));
  await see(page, /Some figures below are from \d\d:\d\d:\d\d, and cannot be read again/);
});

test("the cursor moves as in a terminal, and what was drawn over can be seen", async (t) => {
  const printed = String.raw`Starting\033[12G[FAILED]\nStep 1 failed\033[1G>\nback\b\b\b\b\nrow1,a\rrow2,b\r`;
  const page = await visit(t);
  await find(page, await pool.submit(printing(printed)));
  await see(page, "Some text was drawn over");
  const pre = page.locator("pre");
  assert.equal(await pre.textContent(), "Starting   [FAILED]\n>tep 1 failed\nback\nrow2,b");

  await page.getByLabel("Show output").selectOption("As printed");
  await see(pre, String.raw`row1,a\u000drow2,b\u000d`);
});

test("a spinner that turns 60,000 times does not hold the page up", async (t) => {
  const script = String.raw`for i in $(seq 60000); do printf '|\b.'; done; echo end`;
  const page = await visit(t);
  await find(page, await pool.submit({ lane: "batch", command: ["sh", "-c", script] }));
  await page.locator("pre", { hasText: "..end" }).waitFor({ timeout: 30_000 });
});

test("a failure's last line keeps what a carriage return would hide", async (t) => {
  const script = String.raw`printf 'frobnicate\r: not found\n' >&2; exit 1`;
  await pool.submit({ lane: "batch", job: "crlf", command: ["sh", "-c", script] });
  const page = await visit(t);
  await find(page, "crlf");
  await see(page.locator("td.clipped:not(.code)"), String.raw`frobnicate\u000d: not found`);
});

test("a command and a name keep their lines and spaces", async (t) => {
  const script = 'echo "a    b"   # first\nrm -f x';
  const id = await pool.submit({ lane: "held/child", job: "a  b", command: ["sh", "-c", script] });
  const page = await visit(t);
  await find(page, id);
  const command = page.locator('dt:text-is("Command") + dd');
  assert.match(await command.innerText(), /"a {4}b" {3}# first\nrm -f x/);

  await page.locator('dt:text-is("Job") + dd a').click();
  const cell = page.locator("td.clipped.code");
  assert.match(await cell.innerText(), /"a {4}b" {3}# first⏎rm -f x/);
  await follow(page, "Jobs");
  assert.equal(await row(page, "a b").locator("td").first().innerText(), "a  b");
});

test("a phone shows that a job was cancelled, and in which lane", async (t) => {
  await pool.submit({ lane: "held/child", job: "dropped", sleep_ms: 1 });
  await pool.call("POST", "/v1/jobs/cancel", { lane: "held/child", job: "dropped" });
  const page = await visit(t);
  await page.setViewportSize(NARROW);
  await follow(page, "Jobs");
  await see(row(page, "dropped"), "cancelled");
  await see(row(page, "dropped"), "held/child");
  const box = await row(page, "dropped").boundingBox();
  assert.ok(box && box.x + box.width <= NARROW.width, "the counts are in view too");
});

test("lanes that wait rank above an idle one, and one that has started nothing waits longest", async (t) => {
  const [idle, starved] = ["team-0/lane-0", "team-7/lane-7"];
  const { usage, waits } = LARGE_POOL;
  const nothing = usage.lanes[0].received_ms.map(() => 0);
  const replies = {
    ...LARGE_POOL,
    usage: {
      ...usage,
      lanes: usage.lanes.map((each) =>
        each.lane === idle ? { ...each, received_ms: nothing } : each,
      ),
    },
    waits: { ...waits, lanes: waits.lanes.filter(({ lane }) => lane !== starved) },
  };
  const page = await visit(t, { replies });
  await page.getByLabel("Order").selectOption("Furthest behind");
  await see(row(page, "team-31/lane-4"), "50%");
  const ranked = await laneNames(page);
  assert.deepEqual([ranked[0], ranked.includes(idle)], ["team-31/lane-4", false]);

  await page.getByLabel("Order").selectOption("Longest wait");
  await see(page, "≤ 4.1 s");
  assert.equal((await laneNames(page))[0], starved);
});

test("a list of one host's tasks says so, and can be widened", async (t) => {
  await pool.submit({ lane: "held/child", job: "nowhere", key: "nowhere:0", sleep_ms: 1 });
  const page = await visit(t);
  await page.evaluate(() => (location.hash = "tasks&host=node-7&state=waiting"));
  await see(page, "No waiting tasks were found on node-7.");
  await page.getByRole("button", { name: "All hosts" }).click();
  await row(page, "nowhere:0").waitFor();
});

test("a lane in a paused group is shown as paused, and its tasks name the group", async (t) => {
  const id = await pool.submit({ lane: "held/child", sleep_ms: 1 });
  const page = await visit(t);
  await see(row(page, "child"), "paused");
  await find(page, id);
  await see(page, "Lane held is paused.");
});

test("a search for a dot finds nothing", async (t) => {
  const page = await visit(t);
  await find(page, ".");
  await see(page, "A key of only dots cannot be looked up");
});

test("output is read again once its peer is back", async (t) => {
  const id = await pool.submit({ lane: "batch", command: ["seq", "10000"] });
  await pool.call("GET", `/v1/tasks/${id}?wait=60s`);
  const page = await visit(t);
  const gone = { status: 410, json: { error: { message: "its peer is gone" } } };
  await page.route("**/output?*", (route) => route.fulfill(gone));
  await find(page, id);
  await see(page, "Only its end is shown");
  await page.unroute("**/output?*");
  await see(page.locator("pre"), /^1\s2\s3\s/);
});

test("a task that waits for its silent peer is not said to have printed nothing", async (t) => {
  const id = await pool.submit({ lane: "batch", command: ["sleep", "600"] });
  t.after(() => pool.call("POST", `/v1/tasks/${id}/cancel`));
  const page = await visit(t);
  await find(page, id);
  await see(page.getByLabel("Standard output"), "Nothing printed yet.");
  const parked = { ...(await pool.call("GET", `/v1/tasks/${id}`)), cause: "suspended" };
  await page.route(
    (url) => url.pathname.endsWith(`/v1/tasks/${id}`),
    (route) => route.fulfill({ json: parked }),
  );
  await see(page.getByLabel("Standard output"), "is on a peer that fell silent");
});

test("a wrong token of any length is refused, and the field keeps the focus", async (t) => {
  const page = await newPage();
  t.after(() => page.close());
  await page.goto(pool.urls[0]);
  await signIn(page, "x".repeat(20_000));
  await see(page, "That is too long for a token.");
  await signIn(page, "wrong");
  await see(page, "The token is wrong");
  assert.equal(await page.evaluate(() => document.activeElement?.id), "token");
});

test("removed lanes are not counted among those out of reach", async (t) => {
  const status = await pool.call("GET", "/v1/status");
  const lanes = ["batch", "held/child", "old-1", "old-2"].map((lane) => ({ lane }));
  const page = await visit(t, { replies: { status: { ...status, lanes } } });
  await see(page, "2 of 2 lanes out of reach");
});
