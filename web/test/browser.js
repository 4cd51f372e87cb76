// Drives the Chromium on the PATH, or the one that CHROMIUM names.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { chromium } from "playwright-core";

/** @import {Browser, Page} from "playwright-core" */

const PATIENCE_MS = 90_000;

export function launch() {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/**
 * Opens a tab. When the test ends, it fails on any script error or breach of the page's policy, and
 * on any request that left the peer or had the token in its URL.
 *
 * @param {import("node:test").TestContext} test
 * @param {Browser} browser
 * @param {string} url
 * @param {string} token
 */
export async function openTab(test, browser, url, token) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 860 } });
  page.setDefaultTimeout(PATIENCE_MS);
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => {
    if (message.type() === "error" && !message.text().startsWith("Failed to load resource")) {
      faults.push(message.text());
    }
  });
  page.on("request", (request) => {
    if (!request.url().startsWith(`${url}/`) || request.url().includes(token)) {
      faults.push(`requested ${request.url()}`);
    }
  });
  test.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(url);
  return page;
}

/**
 * @param {Page} page
 * @param {string} token
 */
export async function signIn(page, token) {
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
}

/**
 * Saves the page in light and dark, if SCREENSHOTS names a folder.
 *
 * @param {Page} page
 * @param {string} name
 */
export async function photograph(page, name) {
  const folder = process.env.SCREENSHOTS;
  if (folder) {
    for (const colorScheme of /** @type {const} */ (["dark", "light"])) {
      await page.emulateMedia({ colorScheme });
      await page.screenshot({ path: join(folder, `${name}-${colorScheme}.png`), fullPage: true });
    }
  }
}
