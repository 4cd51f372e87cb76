// Jobs, tasks and their output, on a real pool.

import assert from "node:assert/strict";
import { test } from "node:test";
import { find, follow, inspect, row, see } from "./browser.js";
import { usePool } from "./local-pool.js";

/** @import {Page} from "playwright-core" */

const HOSTILE = `<img src=x onerror="document.title='owned'"></pre><script>document.title='owned'</script>&amp;`;

const { pool, visit } = usePool({
  web: { weight: 3 },
  batch: { weight: 1 },
  held: { weight: 1, paused: true },
});

/** @param {string} script */
const shell = (script) => ({ lane: "batch", command: ["sh", "-c", script] });

/**
 * @param {string} job
 * @param {number} length
 * @param {(item: number) => object} task
 */
const array = (job, length, task) =>
  Array.from({ length }, (_, item) => ({ ...task(item), job, key: `${job}:${item}` }));

/**
 * @param {string} lane
 * @param {string} job
 */
const cancel = (lane, job) => pool.call("POST", "/v1/jobs/cancel", { lane, job });

/**
 * @param {Page} page
 * @param {string} name
 */
const fact = (page, name) => page.locator(`dt:text-is("${name}") + dd`);

test("one failure among 300 tasks is found by clicking, from its lane to its error", async (t) => {
  const failing = shell("echo 'no such frame' >&2; exit 3");
  await pool.submit(...array("frames", 300, (item) => (item === 17 ? failing : shell("true"))));
  const page = await visit(t);
  await follow(page, "batch");
  await see(row(page, "frames").first(), "300 of 300");
  await inspect(page, "lane");
  await follow(page, "frames");
  await see(page, "300 of 300 tasks finished");
  await page.getByText("Show more").click();
  await page.locator("tbody tr").nth(199).waitFor();
  await follow(page, "1 failed");
  await see(row(page, "frames:17"), "exit code 3; no such frame");
  assert.equal(await page.locator("tbody tr").count(), 1);
  await inspect(page, "failed");
  await follow(page, "frames:17");
  await see(page.getByLabel("Standard error"), "no such frame");
  await see(page.getByLabel("Standard output"), "Nothing printed.");

  await follow(page, "Usage");
  await page.getByLabel("Grouping").selectOption("By job");
  await row(page, "frames").getByRole("cell", { name: "300", exact: true }).waitFor();
  await inspect(page, "usage");
});

test("a running job shows when it will finish, and why its tasks wait", async (t) => {
  t.after(() => cancel("batch", "sweep"));
  await pool.submit(...array("sweep", 5000, () => ({ lane: "batch", sleep_ms: 500 })));
  const page = await visit(t);
  await follow(page, "Jobs");
  await see(row(page, "sweep"), /in about [\d.]+ min/);
  await inspect(page, "jobs");
  await find(page, "sweep");
  await see(fact(page, "Likely finish"), "in about");
  await page.locator("td .badge.running").first().waitFor();
  await inspect(page, "job");
  await page.getByRole("button", { name: "Waiting" }).click();
  await see(page, "others of its lane come first");
});

test("a task's key, job, command and output stay text", async (t) => {
  const command = ["sh", "-c", 'printf "%s\\342\\200\\256é$ALLOT_ATTEMPT" "$0"; exit 3', HOSTILE];
  await pool.submit({ lane: "batch", key: HOSTILE, job: HOSTILE, command, retries: 1 });
  const page = await visit(t);
  await follow(page, "Jobs");
  await follow(page, HOSTILE);
  // The list of jobs stays until the job has loaded.
  await page.locator("tbody a").nth(1).waitFor({ state: "detached" });
  await page.locator("tbody a").click();
  await see(page, /Attempt 1 on \S+: exit code 3/);
  await see(fact(page, "Exit code"), "3");
  assert.equal(await fact(page, "Key").textContent(), HOSTILE);
  assert.match((await fact(page, "Command").textContent()) ?? "", /^sh -c .*<img src=x/);
  await page.getByLabel("Attempt").selectOption("Attempt 1");
  await see(page, `${HOSTILE}\\u202eé1`);
  await inspect(page, "task");

  await find(page, `${HOSTILE}!`);
  await page.locator(".refusal", { hasText: "<img" }).waitFor();
  assert.equal(await page.locator("main img, main script").count(), 0);
  assert.equal(await page.title(), `Task ${HOSTILE}! · allot`);
});

test("a mistyped id is asked for once, and is no trouble of the pool's", async (t) => {
  const page = await visit(t);
  let asked = 0;
  page.on("request", (request) => (asked += Number(request.url().includes("/tasks/"))));
  await find(page, "7-0-99999");
  await see(page, "There is no task '7-0-99999'");
  for (let polls = 0; polls < 2; polls++) {
    await page.waitForResponse("**/v1/status");
  }
  assert.deepEqual([asked, await page.locator("#problems li").count()], [1, 0]);
});

test("a job is not denied while the jobs cannot be read, and part of its name leads to it", async (t) => {
  await pool.submit({ ...shell("true"), job: "sought-whole" });
  const page = await visit(t);
  await page.route("**/v1/jobs?*", (route) =>
    route.fulfill({ status: 503, json: { error: { code: "unavailable", message: "away" } } }),
  );
  await find(page, "sought-whole");
  await see(page, "Unknown, as the pool does not answer.");
  assert.equal(await page.getByText("There is no task").count(), 0);

  await page.unroute("**/v1/jobs?*");
  await find(page, "sought");
  await follow(page, "List the jobs that have it in their names");
  await see(page, "sought-whole");
});

test("output opens at its end and follows the task, until the reader scrolls away", async (t) => {
  const id = await pool.submit(shell("seq 300000; while sleep 0.2; do date +%N; done"));
  const page = await visit(t);
  await find(page, id);
  await see(page, /^Attempt 1 on \S+$/);
  const pre = page.locator("pre", { hasText: "299999 300000" });
  const fromEnd = () => pre.evaluate((it) => it.scrollHeight - it.scrollTop - it.clientHeight);
  async function moreOutput() {
    const text = await pre.textContent();
    await page.waitForFunction((old) => document.querySelector("pre")?.textContent !== old, text);
  }
  await moreOutput();
  assert.ok((await fromEnd()) < 2);
  await pre.evaluate((it) => (it.scrollTop = 500));
  await moreOutput();
  assert.ok((await fromEnd()) > 1000);
  assert.equal(await page.getByLabel("Part").inputValue(), "end");
  await inspect(page, "running");
  await pool.call("POST", `/v1/tasks/${id}/cancel`);
  await see(page, /^Cancelled/);
});

test("colours and progress bars look as in a terminal", async (t) => {
  const printed = String.raw`\033]0;title\007 10%%\r\033[K 99%%\r100%%\r\nx\b\033[1;31merror\033[m \033[38;5;31mend\033(B`;
  const page = await visit(t);
  await find(page, await pool.submit({ lane: "batch", command: ["printf", printed] }));
  await see(page, "error end");
  assert.equal(await page.locator("pre").textContent(), "100%\nerror end");
  assert.deepEqual(await page.locator("pre span.ink-red.bold").allTextContents(), ["error"]);
  assert.equal(await page.locator("pre span").count(), 1);
});

test("output that went to a file is not called nothing", async (t) => {
  const page = await visit(t);
  await find(page, await pool.submit({ ...shell("echo a; echo b >&2"), stdout: "/dev/null" }));
  await see(page.getByLabel("Standard output"), "It was sent to the file /dev/null");
  await see(page.getByLabel("Standard error"), /^b\s*$/);
  assert.equal(await page.getByText("Nothing printed").count(), 0);
});

test("a waiting task says why, and is found by its key", async (t) => {
  await pool.submit(...array("later", 1, () => ({ lane: "held", sleep_ms: 1 })));
  const page = await visit(t);
  await follow(page, "Tasks");
  await see(row(page, "later:0"), "its lane is paused");
  await inspect(page, "tasks");
  await find(page, "later:0");
  await page.locator(".why", { hasText: "paused" }).waitFor();
});

test("a borrower's tasks are shown as slowed: how much, and for whom", async (t) => {
  t.after(() => cancel("web", "lender"));
  const long = { sleep_ms: 600_000 };
  await pool.submit(...array("borrower", 12, () => ({ lane: "batch", ...long })));
  const page = await visit(t);
  await see(page, "100% of the pool's 12 slots");
  await pool.submit(...array("lender", 12, () => ({ lane: "web", ...long })));
  await see(page, /The tasks of batch are slowed by 9 slots to make way for web, since \d\d:/);
  await inspect(page, "slowed");

  await find(page, "borrower");
  await row(page, "slowed")
    .getByText(/at [\d.]+% speed/)
    .first()
    .waitFor();
  await row(page, "slowed").getByRole("link").first().click();
  await see(fact(page, "Speed"), "%");
  await page.locator(".why", { hasText: "for web" }).waitFor();
  await inspect(page, "slowed-task");
  await cancel("batch", "borrower");
  await see(
    fact(page, "Slowed"),
    /^for .* to make way for web\. Its speed over the whole run was [\d.]+%/,
  );
  await find(page, "borrower");
  await see(page, /Slowed to make way for web: \d+ of the 12 finished tasks listed below/);
  await see(page, "made way for web");
});

test("a number that is one job's name and another's id offers both", async (t) => {
  await pool.submit({ ...shell("true"), job: "numbered" });
  const { id } = (await pool.call("GET", "/v1/jobs?job=numbered")).jobs[0];
  await pool.submit({ ...shell("true"), job: String(id) });
  const page = await visit(t);
  await find(page, String(id));
  await see(page, `${id} is one job's name, and the id of the job numbered.`);
});

test("a rerun's tasks keep their items, and signing out forgets the view", async (t) => {
  const job = `resize-${"long-".repeat(30)}`;
  await pool.submit(...array(job, 9, (item) => shell(item === 7 ? "false" : "true")));
  const page = await visit(t);
  await find(page, job);
  await see(page, "9 of 9 tasks finished");
  await pool.call("POST", "/v1/jobs/rerun", { lane: "batch", job, states: ["failed"] });
  await see(page, "To try them again, rerun that job.");
  await follow(page, `${job}.rerun-1`);
  const task = row(page, `${job}.rerun-1:7`);
  await see(task, "failed");
  assert.ok(((await task.boundingBox())?.height ?? 0) < 50);
  await page.getByRole("button", { name: "Sign out" }).click();
  assert.equal(new URL(page.url()).hash, "");
});

test("the filter finds a job behind thousands of newer ones", async (t) => {
  await pool.submit({ lane: "held", sleep_ms: 1, job: "needle" });
  for (const batch of ["a", "b", "c", "d", "e"]) {
    const job = (/** @type {number} */ item) => `hay-${batch}${item}`;
    await pool.submit(
      ...Array.from({ length: 500 }, (_, item) => ({ lane: "held", sleep_ms: 1, job: job(item) })),
    );
  }
  const page = await visit(t);
  await find(page, "eedl");
  await follow(page, "List the jobs that have it in their names");
  await see(page, "needle");

  await page.getByLabel("Filter jobs").fill("no such job");
  await see(page, "No job matches.");
});
