// Drives the Chromium on the PATH, or the one that CHROMIUM names.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { chromium } from "playwright-core";

/** @import {Browser, Locator, Page} from "playwright-core" */

const PATIENCE_MS = 90_000;
const WIDE = { width: 1280, height: 860 };
export const NARROW = { width: 390, height: 800 };

/** @param {Record<string, string>} [env] */
export function launch(env) {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const args = [
    "--disable-gpu",
    "--disable-quic",
    // The browser must talk to nobody but the pool.
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-domain-reliability",
    "--disable-breakpad",
    "--disable-sync",
    "--no-pings",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.*",
  ];
  return chromium.launch({ executablePath, args, env: { ...process.env, ...env } });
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
  const page = await browser.newPage({ viewport: WIDE });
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
 * @param {Page} page
 * @param {string} text a task's id or key, or a job's name
 */
export async function find(page, text) {
  await page.getByLabel("Task or job").fill(text);
  await page.keyboard.press("Enter");
}

/**
 * @param {Page} page
 * @param {string} name
 */
export const follow = (page, name) => page.getByRole("link", { name, exact: true }).first().click();

/**
 * @param {Page | Locator} within
 * @param {string | RegExp} text
 */
export const see = (within, text) =>
  within.getByText(text).filter({ visible: true }).first().waitFor();

/**
 * @param {Page} page
 * @param {string} text the whole of one of the row's cells or links
 */
export const row = (page, text) =>
  page.getByRole("row").filter({ has: page.getByText(text, { exact: true }) });

/** @param {Page} page */
export const laneNames = (page) => page.locator("td.lane a").allTextContents();

/**
 * Fails if the page does not fit a phone's width. If SCREENSHOTS names a folder, it saves the page
 * there: narrow, dark and light.
 *
 * @param {Page} page
 * @param {string} name
 */
export async function inspect(page, name) {
  const folder = process.env.SCREENSHOTS;
  /** @param {string} look */
  const save = async (look) =>
    folder && page.screenshot({ path: join(folder, `${name}-${look}.png`), fullPage: true });
  await page.setViewportSize(NARROW);
  await save("narrow");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), NARROW.width);
  await page.setViewportSize(WIDE);
  for (const colorScheme of /** @type {const} */ (["dark", "light"])) {
    await page.emulateMedia({ colorScheme });
    await save(colorScheme);
  }
}

/**
 * The badges whose text has a contrast under 4.5 to 1, in either colour scheme.
 *
 * @param {Page} page
 * @param {string[]} tones
 */
export async function faintBadges(page, tones) {
  const faint = [];
  for (const colorScheme of /** @type {const} */ (["dark", "light"])) {
    await page.emulateMedia({ colorScheme });
    for (const tone of tones) {
      const [ground, ink] = (await page.evaluate(badgeColours, tone)).map(luminance);
      const contrast = (Math.max(ground, ink) + 0.05) / (Math.min(ground, ink) + 0.05);
      if (contrast < 4.5) {
        faint.push(`${colorScheme} ${tone}: ${contrast.toFixed(2)}`);
      }
    }
  }
  return faint;
}

/** @param {string} tone it runs in the page */
function badgeColours(tone) {
  const card = /** @type {Element} */ (document.querySelector(".card"));
  const badge = card.appendChild(document.createElement("span"));
  badge.className = `badge ${tone}`;
  const canvas = /** @type {CanvasRenderingContext2D} */ (
    document.createElement("canvas").getContext("2d")
  );
  const { backgroundColor, color } = getComputedStyle(badge);
  badge.remove();
  const layers = [getComputedStyle(card).backgroundColor, backgroundColor, color].map((colour) => {
    canvas.fillStyle = colour;
    canvas.fillRect(0, 0, 1, 1);
    return [...canvas.getImageData(0, 0, 1, 1).data];
  });
  return layers.slice(1);
}

/** @param {number[]} colour as WCAG 2 defines it */
function luminance(colour) {
  const [red, green, blue] = colour
    .map((value) => value / 255)
    .map((value) => (value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4));
  return 0.2126 * red + 0.7152 * green + 0.0722 * blue;
}
