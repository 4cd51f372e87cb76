// Calls to the peer that served the page. The token stays in this tab and travels only in a header.

const TOKEN = "allot-token";
const TIMEOUT_MS = 20_000;

export const session = {
  token: () => sessionStorage.getItem(TOKEN),
  /** @param {string} token */
  begin: (token) => sessionStorage.setItem(TOKEN, token),
  end: () => sessionStorage.removeItem(TOKEN),
};

export class Unauthorized extends Error {}

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
export async function get(path) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${session.token()}` },
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch((cause) => {
    throw new Error("this peer does not answer; any other serves the same page", { cause });
  });
  const body = await response.json();
  if (!response.ok) {
    throw new (response.status === 401 ? Unauthorized : Error)(body.error.message);
  }
  return body;
}

/**
 * A value that is read again and again while a view shows it. A failure keeps the last value.
 *
 * @template T
 */
export class Polled {
  /** @type {T | undefined} */
  value;
  /** @type {Error | undefined} */
  failure;
  #read;
  #everyMs;
  #dueAtMs = 0;

  /**
   * @param {(last: T | undefined) => Promise<T>} read
   * @param {number} everyMs
   */
  constructor(read, everyMs) {
    this.#read = read;
    this.#everyMs = everyMs;
  }

  get due() {
    return performance.now() >= this.#dueAtMs;
  }

  /** The pause starts when the answer comes, so a slow pool is asked less often. */
  async refresh() {
    this.#dueAtMs = Infinity;
    try {
      this.value = await this.#read(this.value);
      this.failure = undefined;
    } catch (failure) {
      this.failure = /** @type {Error} */ (failure);
    }
    const pauseMs = this.failure ? Math.min(this.#everyMs, 5000) : this.#everyMs;
    this.#dueAtMs = performance.now() + pauseMs;
  }
}
