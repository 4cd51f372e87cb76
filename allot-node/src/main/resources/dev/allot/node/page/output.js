// Follows what one attempt prints on one stream, and keeps the end of it.

import { get } from "./api.js";

/** @import {Output} from "./types.js" */

const MAX_CHARS = 200_000;
/** Long output is read over several turns, so that the first of it shows early. */
const PIECES_PER_TURN = 16;

export class Transcript {
  text = "";
  /** Whether something before the end of the text is missing. */
  cut = false;
  #ended = false;
  #offset = 0;
  #decoder = new TextDecoder();
  #path;

  /**
   * @param {string} taskPath
   * @param {number} attempt
   * @param {"stdout" | "stderr"} stream
   */
  constructor(taskPath, attempt, stream) {
    this.#path = `${taskPath}/output?attempt=${attempt}&stream=${stream}`;
  }

  async readMore() {
    for (let pieces = 0; pieces < PIECES_PER_TURN && !this.#ended; pieces++) {
      /** @type {Output} */
      const piece = await get(`${this.#path}&offset=${this.#offset}`);
      const bytes = Uint8Array.from(atob(piece.bytes), (byte) => byte.charCodeAt(0));
      const text = this.text + this.#decoder.decode(bytes, { stream: !piece.ended });
      this.cut ||= piece.offset > this.#offset || text.length > MAX_CHARS;
      this.text = text.slice(-MAX_CHARS);
      this.#offset = piece.offset + bytes.length;
      this.#ended = piece.ended;
      if (bytes.length === 0) {
        break;
      }
    }
    return this;
  }
}
