// Open bugs in what the page says of a dead peer's work. Each is marked as expected to fail.

import assert from "node:assert/strict";
import { test } from "node:test";
import { find, follow, openTab, row, see, signIn } from "./browser.js";
import { startHttpsPool } from "./https-pool.js";

test("a peer dies with one task finished and one running", { todo: true }, async (t) => {
  const { peers, token, browser, allot } = await startHttpsPool(t);
  const page = await openTab(t, browser, peers[0].url, token);
  await signIn(page, token);
  const onIt = ["submit", "--lane=batch", "--needs=peer-1", "--at-most-once", "--"];
  const finished = await allot(...onIt, "seq", "20000");
  await find(page, finished);
  await page.locator(".badge.succeeded").waitFor();
  const running = await allot(...onIt, "sh", "-c", "sleep 20; echo worked; sleep 600");
  await find(page, running);
  await see(page.getByLabel("Standard output"), "worked");
  async function percentOfDue() {
    await follow(page, "Lanes");
    await page.reload();
    return parseFloat(await row(page, "batch").getByText(/%$/).innerText());
  }
  const before = await percentOfDue();
  await peers[1].kill();
  await find(page, running);
  await page.locator(".badge.lost").waitFor();

  await t.test("the lane's history stays, or names the loss", { todo: "screens-3" }, async () => {
    const after = await percentOfDue();
    const notes = await page
      .locator("main")
      .getByText(/\blost\b|refund/)
      .count();
    assert.ok(after > before / 2 || notes > 0, `it fell from ${before}% to ${after}%`);
  });

  await t.test("output on its disk is not said to be gone", { todo: "screens-5" }, async () => {
    await find(page, finished);
    const output = page.getByLabel("Standard output");
    await see(output, "20000");
    assert.deepEqual(await output.getByText("not kept").allInnerTexts(), []);
  });
});
