// Five peers that serve HTTPS, set up as an operator would, and a browser that trusts them.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdir, mkdtemp, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { launch } from "./browser.js";
import { ALLOT } from "./local-pool.js";

const PEERS = 5;
const run = promisify(execFile);

/** @param {number} count */
async function freePorts(count) {
  const servers = Array.from({ length: count }, () => createServer().listen(0));
  const ports = servers.map((each) => /** @type {{port: number}} */ (each.address()).port);
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  return ports;
}

/** @param {import("node:test").TestContext} test both last until it ends */
export async function startHttpsPool(test) {
  const folder = await mkdtemp(join(tmpdir(), "allot-page-"));
  /** @type {(words: string[], env?: object) => Promise<string>} */
  const allot = async (words, env) =>
    (await run(ALLOT, words, { cwd: folder, env: { ...process.env, ...env } })).stdout.trim();
  const key = "--key=pool.key";
  await allot(["keygen", "pool.key"]);

  const ports = await freePorts(2 * PEERS);
  const addresses = ports.slice(PEERS).map((port) => `127.0.0.1:${port}`);
  const peers = addresses.map((address, index) => {
    const http = [`--http=0.0.0.0:${ports[index]}`, "--http-name=localhost"];
    const words = [key, `--data=peer-${index}`, `--listen=${address}`, `--join=${addresses}`];
    const all = ["peer", ...words, ...http, "--slots=1", `--label=peer-${index}`];
    const launchPeer = () => {
      const child = spawn(ALLOT, all, { cwd: folder, stdio: "ignore" });
      const exit = once(child, "exit");
      return () => (child.kill("SIGKILL"), exit);
    };
    let kill = launchPeer();
    const start = () => void (kill = launchPeer());
    return { address, url: `https://localhost:${ports[index]}`, kill: () => kill(), start };
  });
  test.after(async () => {
    await Promise.all(peers.map((peer) => peer.kill()));
    await rm(folder, { recursive: true });
  });

  await writeFile(join(folder, "lanes.yaml"), "lanes: {batch: {weight: 1}}");
  await writeFile(join(folder, "pool.crt"), await allot(["cert", key]));
  const token = await allot(["init", key, `--url=${peers[0].url}`, "--lanes=lanes.yaml"]);
  const client = {
    ALLOT_URL: peers.map((peer) => peer.url).join(),
    ALLOT_TOKEN: token,
    ALLOT_CA: "pool.crt",
  };

  const store = join(folder, ".pki/nssdb");
  await mkdir(store, { recursive: true });
  await writeFile(join(folder, "browser.crt"), await allot(["cert", key, "--domain=localhost"]));
  await run("certutil", ["-d", `sql:${store}`, "-N", "--empty-password"]);
  await run("certutil", [
    "-d",
    `sql:${store}`,
    "-A",
    "-t",
    "C,,",
    "-n",
    "pool",
    "-i",
    join(folder, "browser.crt"),
  ]);
  const browser = await launch({ HOME: folder });
  test.after(() => browser.close());

  return {
    folder,
    peers,
    token,
    browser,
    allot: (/** @type {string[]} */ ...words) => allot(words, client),
  };
}
