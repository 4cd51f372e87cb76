// What the page has read. A view names what it needs while it is drawn, and that is kept fresh.

import { get, Refusal } from "./api.js";

const RETRY_MS = 5000;
/** A call takes at most about this part of the time, so a slow pool is asked less often. */
const BUSY_PART = 0.2;
const KEPT_UNUSED = 20;

/**
 * @template T
 * @typedef {object} Recipe
 * @property {number | ((value: T) => number)} everyMs
 * @property {(last: T | undefined) => Promise<T>} [load] by default, a GET of the source's name
 * @property {boolean} [refusalsPass] whether what is refused now may be served later
 * @property {unknown} [version] when this changes, the value is read again at once
 */

/**
 * One value. A failure keeps the last one, and a refusal ends the asking.
 *
 * @template T
 */
export class Source {
  /** @type {T | undefined} */
  value;
  /** @type {Error | undefined} */
  failure;
  /** When the value was read, by the browser's date. */
  readAtMs = 0;
  #name;
  #loading = false;
  #dueAtMs = 0;
  /** @type {unknown} */
  #version;

  /**
   * @param {string} name
   * @param {Recipe<T>} recipe
   */
  constructor(name, recipe) {
    this.#name = name;
    this.recipe = recipe;
  }

  get refusal() {
    return this.failure instanceof Refusal ? this.failure : undefined;
  }

  get due() {
    const stale = performance.now() >= this.#dueAtMs || this.#version !== this.recipe.version;
    return stale && !this.#loading;
  }

  async refresh() {
    const { everyMs, load = () => get(this.#name), version, refusalsPass } = this.recipe;
    const startedAtMs = performance.now();
    let pauseMs;
    this.#loading = true;
    this.#version = version;
    try {
      const value = await load(this.value);
      [this.value, this.failure] = [value, undefined];
      this.readAtMs = Date.now();
      pauseMs = typeof everyMs === "number" ? everyMs : everyMs(value);
      pauseMs &&= Math.max(pauseMs, (performance.now() - startedAtMs) / BUSY_PART);
    } catch (failure) {
      this.failure = /** @type {Error} */ (failure);
      pauseMs = this.refusal && !refusalsPass ? Infinity : RETRY_MS;
    }
    this.#loading = false;
    this.#dueAtMs = performance.now() + pauseMs;
  }
}

/** All that was read with one token. It is dropped with the token. */
export class Sources {
  /** @type {Map<string, Source<any>>} least recently used first */
  #all = new Map();
  /** @type {Set<Source<any>>} those that the last drawing named */
  used = new Set();

  /**
   * @template T
   * @param {string} name
   * @param {Recipe<T>} recipe
   * @returns {Source<T>}
   */
  read(name, recipe) {
    const source = this.#all.get(name) ?? new Source(name, recipe);
    source.recipe = recipe;
    this.#all.delete(name);
    this.#all.set(name, source);
    this.used.add(source);
    return source;
  }

  /** A refusal is forgotten with its view, so that to come back is to ask again. */
  beginDrawing() {
    [...this.#all]
      .filter(([, source]) => !this.used.has(source))
      .reverse()
      .filter(([, source], age) => age >= KEPT_UNUSED || source.refusal)
      .forEach(([name]) => this.#all.delete(name));
    this.used = new Set();
  }
}
