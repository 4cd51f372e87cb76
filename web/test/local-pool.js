// A real pool of three peers, in a folder of its own, and a browser that visits it.

import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before } from "node:test";
import { promisify } from "node:util";
import { launch, openTab, signIn } from "./browser.js";

export const ALLOT = process.env.ALLOT ?? join(import.meta.dirname, "../../allot");

/**
 * @param {object} lanes
 * @param {number} slots on each peer
 */
async function startPool(lanes, slots) {
  const folder = await mkdtemp(join(tmpdir(), "allot-page-"));
  const env = { ...process.env, XDG_STATE_HOME: folder, ALLOT_RESIDENT: folder };
  /** @param {string[]} words */
  const allot = (...words) => promisify(execFile)(ALLOT, words, { env });
  const file = join(folder, "lanes.json");
  await writeFile(file, JSON.stringify({ lanes }));
  const { stdout } = await allot("up", "--peers=3", `--slots=${slots}`, `--lanes=${file}`);
  const urls = stdout.match(/ALLOT_URL=(\S+)/)?.[1].split(",") ?? [];
  const token = stdout.match(/ALLOT_TOKEN=(\S+)/)?.[1] ?? "";

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   */
  async function call(method, path, body) {
    const headers = { Authorization: `Bearer ${token}` };
    const response = await fetch(urls[0] + path, { method, headers, body: JSON.stringify(body) });
    if (!response.ok) {
      throw new Error(`${method} ${path}: ${await response.text()}`);
    }
    return response.json();
  }

  return {
    urls,
    token,
    call,
    /** @param {NodeJS.Signals} signal for the peer that serves the first URL */
    async signalFirst(signal) {
      process.kill(Number(await readFile(join(folder, "allot/pool/peer-0/pid"), "utf8")), signal);
    },
    /**
     * @param {object[]} tasks
     * @returns {Promise<string>} the id of the first
     */
    async submit(...tasks) {
      return (await call("POST", "/v1/tasks", { tasks })).tasks[0].id;
    },
    async stop() {
      await allot("down");
      await rm(folder, { recursive: true });
    },
  };
}

/**
 * Both last for the tests of one file, and are there once those begin.
 *
 * @param {object} lanes
 */
export function usePool(lanes) {
  const pool = /** @type {Awaited<ReturnType<typeof startPool>>} */ ({});
  /** @type {import("playwright-core").Browser} */
  let browser;
  before(async () => {
    browser = await launch();
    Object.assign(pool, await startPool(lanes, 4));
  });
  after(async () => {
    await pool.stop?.();
    await browser?.close();
  });

  /**
   * @param {import("node:test").TestContext} test
   * @param {{token?: string, url?: string, replies?: Record<string, object>}} options
   *   `replies` stand in for the pool's, by the names of their calls
   */
  async function visit(test, { token = pool.token, url = pool.urls[0], replies = {} } = {}) {
    const page = await openTab(test, browser, url, token);
    for (const call of Object.keys(replies)) {
      await page.route(`**/v1/${call}*`, (route) => route.fulfill({ json: replies[call] }));
    }
    await signIn(page, token);
    return page;
  }

  return { pool, visit, newPage: () => browser.newPage() };
}
