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
  if (response.ok) {
    return body;
  }
  const passing = response.status >= 500 || response.status === 429;
  throw passing ? new Error(body.error.message) : new Refusal(response.status, body.error.message);
}
