// Calls to the peer that served the page. The token stays in this tab and travels only in a header.

const TOKEN = "allot-token";
const TIMEOUT_MS = 20_000;

export const session = {
  token: () => sessionStorage.getItem(TOKEN),
  /** @param {string} token */
  begin: (token) => sessionStorage.setItem(TOKEN, token),
  end: () => sessionStorage.removeItem(TOKEN),
};

/** The pool has answered, and would answer the same again. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} message the API's, which begins with the name of the field at fault
   */
  constructor(status, message) {
    super(message.replace(/^\w+: /, ""));
    this.status = status;
  }
}

/**
 * @param {string} path
 * @param {RequestInit} [options]
 */
export async function call(path, options) {
  const response = await fetch(`v1/${path}`, {
    ...options,
    headers: { Authorization: `Bearer ${session.token()}` },
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch(silence);
  if (response.ok) {
    return response;
  }
  // A proxy's answer is not JSON.
  const { message } = (await response.json().catch(silence)).error;
  const passing = response.status >= 500 || response.status === 429;
  throw passing ? new Error(message) : new Refusal(response.status, message);
}

/**
 * @param {unknown} cause
 * @returns {never}
 */
function silence(cause) {
  throw new Error("this peer does not answer", { cause });
}

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
export const get = async (path) => (await call(path)).json().catch(silence);

/**
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export const post = async (path, body) =>
  (await call(path, { method: "POST", body: JSON.stringify(body) })).json().catch(silence);
