// Open bugs of the page. Each test asserts the right behaviour, and is marked as expected to fail.

import assert from "node:assert/strict";
import { test } from "node:test";
import { find, NARROW, row, see } from "./browser.js";
import { usePool } from "./local-pool.js";

/** @import {Page} from "playwright-core" */

const { pool, visit } = usePool({ batch: { weight: 1 }, interactive: { weight: 1 } });

/** @type {(page: Page, name: string) => import("playwright-core").Locator} */
const button = (page, name) => page.getByRole("button", { name, exact: true });

test("a pool whose shards are out of reach has not recovered", { todo: "screens-4" }, async (t) => {
  const status = await pool.call("GET", "/v1/status");
  const [peer] = (await pool.call("GET", "/v1/peers")).peers;
  // A peer answers so in the first seconds of an outage, as MisleadingReportsStoriesTest shows.
  status.unavailable = [{ ...peer, id: "gone", state: "dead" }];
  status.waiting_for = [`all ${status.shards.length} shards are out of reach`];
  const page = await visit(t, { replies: { status } });
  await see(page, "shards are out of reach");

  assert.deepEqual(await page.getByText(/has recovered|none is stuck/).allInnerTexts(), []);
});

test("a task whose rerun has failed can be rerun again", { todo: "screens-6" }, async (t) => {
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

test("a held job with no waiting task can be released", { todo: "screens-7" }, async (t) => {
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

test("a job that was released elsewhere is not called held", { todo: "screens-8" }, async (t) => {
  const job = { lane: "batch", job: "stuck" };
  await pool.submit({ ...job, sleep_ms: 1, needs: ["nowhere"] });
  const page = await visit(t);
  await find(page, job.job);
  await button(page, "Hold").click();
  await button(page, "Release").waitFor();
  await pool.call("POST", "/v1/jobs/change", { ...job, held: false });
  await button(page, "Hold").waitFor();

  assert.equal(await page.getByText("The job is held.").count(), 0);
});

test("a phone shows a lane's wait with its unit", { todo: "screens-9" }, async (t) => {
  const id = await pool.submit({ lane: "interactive", sleep_ms: 1 });
  await pool.call("GET", `/v1/tasks/${id}?wait=60s`);
  const page = await visit(t);
  await page.setViewportSize(NARROW);
  const waits = row(page, "interactive").getByText("≤");
  await waits.first().waitFor();

  const edges = await waits.evaluateAll((all) => all.map((it) => it.getBoundingClientRect().right));
  assert.ok(Math.max(...edges) <= NARROW.width, `the waits end at ${edges.join(" and ")} px`);
});
