// A real pool of three peers, in a folder of its own.

import { execFile } from "node:child_process";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

const ALLOT = join(import.meta.dirname, "../../allot");

/**
 * @param {object} lanes
 * @param {number} slots on each peer
 */
export async function startPool(lanes, slots) {
  const folder = await mkdtemp(join(tmpdir(), "allot-page-"));
  const env = { ...process.env, XDG_STATE_HOME: folder };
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
