// Peers that die, seen over HTTPS.

import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { find, follow, inspect, openTab, row, see, signIn } from "./browser.js";
import { startHttpsPool } from "./https-pool.js";

test("the page tells the truth as first one peer dies, and then most", async (t) => {
  const { folder, peers, token, browser, allot } = await startHttpsPool(t);
  const [own, first, ...others] = peers;
  const page = await openTab(t, browser, own.url, token);
  await signIn(page, token);
  await see(page, "all are up");
  assert.ok(await page.evaluate(() => isSecureContext && location.protocol === "https:"));

  await t.test("a cordoned peer is named", async () => {
    await allot("cordon", first.address);
    await see(page, new RegExp(`Cordoned: \\S+ \\(${first.address}\\)`));
    await allot("uncordon", first.address);
    await see(page, "all are up");
  });

  const onFirst = ["--lane=batch", "--needs=peer-1", "--at-most-once"];
  const finished = await allot("submit", ...onFirst, "--", "seq", "20000");
  await find(page, finished);
  await page.locator(".badge.succeeded").waitFor();

  await t.test(
    "a dead peer is named with the time, and its task's output is called lost",
    async () => {
      const id = await allot(
        "submit",
        ...onFirst,
        "--",
        "sh",
        "-c",
        "sleep 20; echo begun; sleep 600",
      );
      await find(page, id);
      await see(page.getByLabel("Standard output"), "begun");
      await first.kill();
      await page.locator(".badge.lost").waitFor();
      await page.reload();
      await see(page.getByLabel("Standard output"), "It was lost with its peer.");
      assert.equal(await page.getByText("Nothing printed").count(), 0);
      await inspect(page, "lost");

      await follow(page, "Lanes");
      await see(page, new RegExp(`Died: \\S+ \\(${first.address}\\) at \\d\\d:.* has recovered`));
      await follow(page, "Peers");
      await see(row(page, first.address), "dead");
      await see(row(page, first.address), /^\d\d:\d\d:\d\d$/);
      await inspect(page, "dead");
    },
  );

  await t.test("output on its disk is shown from its second copy", async () => {
    await find(page, finished);
    await see(page.getByLabel("Standard output"), /\b10000\s+10001\b/);
  });

  await t.test("with no second copy, it is not said to be gone", async () => {
    for (const index of peers.keys()) {
      await rm(join(folder, `peer-${index}/tasks/held-output`), { recursive: true, force: true });
    }
    await page.reload();
    const output = page.getByLabel("Standard output");
    await see(output, "20000");
    assert.deepEqual(await output.getByText("not kept").allInnerTexts(), []);
    await see(output, "the rest cannot be had from its peer");
  });

  await t.test("the lane's history names the work that was lost", async () => {
    await follow(page, "Lanes");
    await see(page, /Work that was lost.* of batch/);
    await follow(page, "Peers");
  });

  await t.test("its death is still named once it is back", async () => {
    first.start();
    await see(page, new RegExp(`Died, and came back: \\S+ \\(${first.address}\\) at \\d\\d:`));
    assert.match(await allot("status"), new RegExp(`back .*\\(${first.address}\\) died at `));
    await first.kill();
    await see(row(page, first.address), "dead");
  });

  await t.test("in an outage no dead peer is up, and the ledger is unknown", async () => {
    await Promise.all(others.map((peer) => peer.kill()));
    for (const { address } of others) {
      await see(row(page, address), /^(unreachable|suspect)$/);
    }
    assert.deepEqual(await page.locator("td .badge.up").count(), 1);
    await inspect(page, "outage-peers");
    await follow(page, "Ledger");
    await see(page, "spent: unknown");
    assert.equal(await page.getByText(/\b0 slot-/).count(), 0);
    await inspect(page, "outage-ledger");
    assert.equal(await page.getByText("not accounted for").count(), 0);
    await follow(page, "Usage");
    await see(page, "Unknown, as the pool does not answer.");
    await follow(page, "Lanes");
    await see(row(page, "batch"), "unknown");
    await inspect(page, "outage-lanes");
    await follow(page, "batch");
    await see(page.locator("[data-key=Tasks]"), "Unknown, as the pool does not answer.");
    const banner = await page.locator("#problems").innerText();
    assert.doesNotMatch(banner, /[`[]/);
    assert.equal(banner.match(/cut off|not in touch/g)?.length, 1);
    await inspect(page, "outage-lane");
  });

  await t.test("a page that is opened during the outage tells the same", async (t) => {
    const fresh = await openTab(t, browser, own.url, token);
    const refused = fresh.waitForResponse("**/v1/lanes");
    await signIn(fresh, token);
    assert.equal((await refused).status(), 503);
    await see(row(fresh, "batch"), "unknown");
    await see(fresh.locator(".tile", { hasText: "Tasks waiting" }), "unknown");
    assert.equal(await fresh.getByText("removed").count(), 0);
    await inspect(fresh, "outage-fresh");
    await follow(fresh, "Peers");
    await fresh.reload();
    for (const { address } of others) {
      await see(row(fresh, address), /^(unreachable|suspect)$/);
    }
    await follow(fresh, "Ledger");
    await see(fresh, "spent: unknown");
  });
});
