// What the page has read. A view names what it needs while it is drawn, and that is kept fresh.

import { get, Refusal } from "./api.js";

const RETRY_MS = 2000;
/** A value is old once its next reading is this much overdue. */
const LATE_MS = 4000;
/** A call takes at most about this part of the time, so a slow pool is asked less often. */
const BUSY_PART = 0.2;
const MAX_BUSY_PAUSE_MS = 15_000;
const KEPT_UNUSED = 20;

/**
 * @template T
 * @typedef {object} Recipe
 * @property {number | ((value: T) => number)} everyMs
 * @property {(last: T | undefined) => Promise<T>} [load] by default, a GET of the source's name
 * @property {boolean} [refusalsPass] whether what is refused now may be served later
 * @property {boolean} [steady] whether it is asked as often of a slow pool
 * @property {boolean} [unseen] whether it holds no figures, so that nobody is told of its age
 * @property {unknown} [version] when this changes, the value is read again at once
 */

/**
 * What the status says of all other sources.
 *
 * @typedef {object} Health
 * @property {boolean} silent the peer does not give it
 * @property {boolean} whole every shard serves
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
  #health;
  /** @type {Stopwatch | undefined} */
  #loading;
  #sinceTry = new Stopwatch();
  #pauseMs = 0;
  #wanted = false;
  /** @type {unknown} */
  #version;

  /**
   * @param {string} name
   * @param {Recipe<T>} recipe
   * @param {Health} health
   */
  constructor(name, recipe, health) {
    this.#name = name;
    this.recipe = recipe;
    this.#health = health;
  }

  get refusal() {
    return this.failure instanceof Refusal ? this.failure : undefined;
  }

  /** The call that is under way should have ended. */
  get late() {
    return (this.#loading?.ms ?? 0) > LATE_MS;
  }

  /** It has a value, which must not be shown as the present one. */
  get old() {
    const overdue = this.#sinceTry.ms > this.#pauseMs + LATE_MS;
    const cutOff = this.#health.silent && this.#pauseMs < Infinity;
    return this.value !== undefined && (!!this.failure || this.late || overdue || cutOff);
  }

  get due() {
    const partial = /** @type {any} */ (this.value)?.unreachable_shards?.length > 0;
    const pauseMs = partial && this.#health.whole && !this.refusal ? RETRY_MS : this.#pauseMs;
    const changed = this.#wanted || this.#version !== this.recipe.version;
    return (changed || this.#sinceTry.ms >= pauseMs) && !this.#loading;
  }

  readAgain() {
    this.#wanted = true;
  }

  async refresh() {
    const { everyMs, load = () => get(this.#name), version, refusalsPass, steady } = this.recipe;
    this.#loading = new Stopwatch();
    this.#version = version;
    this.#wanted = false;
    try {
      const value = await load(this.value);
      [this.value, this.failure] = [value, undefined];
      this.readAtMs = Date.now();
      const pauseMs = typeof everyMs === "number" ? everyMs : everyMs(value);
      const busyPauseMs = Math.min(this.#loading.ms / BUSY_PART, MAX_BUSY_PAUSE_MS);
      this.#pauseMs = steady || pauseMs === 0 ? pauseMs : Math.max(pauseMs, busyPauseMs);
    } catch (failure) {
      this.failure = /** @type {Error} */ (failure);
      this.#pauseMs = this.refusal && !refusalsPass ? Infinity : RETRY_MS;
    }
    this.#loading = undefined;
    this.#sinceTry = new Stopwatch();
  }
}

/** It reads two clocks, as one stops while a laptop sleeps and the other may be set back. */
class Stopwatch {
  #steadyMs = performance.now();
  #dateMs = Date.now();

  get ms() {
    return Math.max(performance.now() - this.#steadyMs, Date.now() - this.#dateMs);
  }
}

/** All that was read with one token. It is dropped with the token. */
export class Sources {
  /** @type {Map<string, Source<any>>} least recently used first */
  #all = new Map();
  /** @type {Set<Source<any>>} those that the last drawing named */
  used = new Set();
  /** @type {Health} */
  health = { silent: false, whole: false };

  /**
   * @template T
   * @param {string} name
   * @param {Recipe<T>} recipe
   * @returns {Source<T>}
   */
  read(name, recipe) {
    const source = this.#all.get(name) ?? new Source(name, recipe, this.health);
    source.recipe = recipe;
    this.#all.delete(name);
    this.#all.set(name, source);
    this.used.add(source);
    return source;
  }

  /** After a change, as any value may tell of it. */
  readAgain() {
    this.#all.forEach((source) => source.readAgain());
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
