// Buttons that do something: each asks first if it cannot be undone, and then says how it went.

import { Refusal } from "./api.js";
import { html, visible } from "./dom.js";
import { sentence } from "./format.js";

/** @import {Child} from "./dom.js" */

/**
 * @typedef {object} Action
 * @property {string} title
 * @property {string} [question] to be confirmed first
 * @property {() => Promise<Child | Child[]>} run is safe to repeat, and says what it did
 */

/** What was offered and done with one token. It is dropped with the token. */
export class Actions {
  /** @type {Map<string, {subject: string, action: Action}>} by the keys of their buttons */
  #offered = new Map();
  /** @type {Map<string, {words: Child | Child[], busy?: boolean, failed?: boolean}>} by subject */
  #outcomes = new Map();

  beginDrawing() {
    this.#offered.clear();
  }

  forgetOutcomes() {
    this.#outcomes.forEach(({ busy }, subject) => busy || this.#outcomes.delete(subject));
  }

  /**
   * @param {string} subject names what they act on, which takes one action at a time
   * @param {(Action | false | undefined)[]} actions
   */
  buttons(subject, actions) {
    const { words, busy, failed } = this.#outcomes.get(subject) ?? {};
    const buttons = actions
      .filter((action) => !!action)
      .map((action) => {
        const key = `${action.title} ${subject}`;
        this.#offered.set(key, { subject, action });
        return html("button", { "data-key": key, disabled: busy }, action.title);
      });
    const outcome = html("span", { role: "status", tabindex: -1, class: failed && "bad" }, words);
    return (buttons.length > 0 || !!words) && html("div", { class: "actions" }, buttons, outcome);
  }

  /**
   * @param {HTMLElement} button
   * @returns {Promise<unknown> | undefined} its end, if an action began
   */
  press(button) {
    const offer = this.#offered.get(button.dataset.key ?? "");
    if (!offer || (offer.action.question && !confirm(visible(offer.action.question)))) {
      return undefined;
    }
    this.#outcomes.set(offer.subject, { words: "Working…", busy: true });
    return offer.action
      .run()
      .then((words) => ({ words }), failure)
      .then((outcome) => this.#outcomes.set(offer.subject, outcome));
  }
}

/** @param {Error} error */
function failure(error) {
  const doubt =
    error instanceof Refusal ? "" : " How far it got is unknown. It is safe to try again.";
  return { words: sentence(error.message) + doubt, failed: true };
}
