// Reads one stream of an attempt: as text, in parts that a browser draws quickly, or as a file.

import { call } from "./api.js";
import { html } from "./dom.js";
import { counted } from "./format.js";

const PART_CHARS = 200_000;
/** A cut moves the text under a reader who has scrolled back, so one is made seldom. */
const MAX_END_CHARS = 300_000;
/** A task that is followed may print without end. These are more than a peer keeps of each end. */
const FIRST_PARTS = 12;
const MAX_PARTS = 100;
const MAX_FILE_BYTES = 16 << 20;
/** A task may print faster than it is read, so the page is drawn after this many pieces. */
const PIECES_PER_TURN = 40;

/**
 * @param {string} path
 * @param {number} offset
 */
async function readPiece(path, offset) {
  const response = await call(`${path}&raw=true&offset=${offset}`);
  const bytes = await response.arrayBuffer();
  const from = Number(response.headers.get("Allot-Offset"));
  const ended = response.headers.get("Allot-Ended") === "true";
  const last = ended || bytes.byteLength === 0;
  return { bytes, ended, last, skipped: Math.max(0, from - offset), next: from + bytes.byteLength };
}

/** @typedef {{number: number, text: string, afterGap?: boolean}} Part */

export class Transcript {
  /** @type {Part[]} */
  earlier = [];
  /** @type {Part} */
  end = { number: 1, text: "" };
  ended = false;
  caughtUp = false;
  #offset = 0;
  #decoder = new TextDecoder();

  /** A peer keeps the start of a stream, so without it this is only the result's copy. */
  get onlyTail() {
    return this.ended && this.end.number === 1 && !!this.end.afterGap;
  }

  /** @param {string} path */
  async readMore(path) {
    this.caughtUp = false;
    for (let pieces = 0; pieces < PIECES_PER_TURN && !this.caughtUp; pieces++) {
      const { bytes, ended, last, skipped, next } = await readPiece(path, this.#offset);
      if (skipped > 0) {
        if (this.end.text) {
          this.#cut(this.end.text.length);
        }
        this.end.afterGap = true;
      }
      this.end.text += this.#decoder.decode(bytes, { stream: !ended });
      while (this.end.text.length > MAX_END_CHARS) {
        this.#cut(partLength(this.end.text));
      }
      [this.#offset, this.ended, this.caughtUp] = [next, ended, last];
    }
    return this;
  }

  /** @param {number} length */
  #cut(length) {
    const { number, text } = this.end;
    this.earlier.push({ ...this.end, text: text.slice(0, length) });
    this.end = { number: number + 1, text: text.slice(length) };
    if (this.earlier.length > MAX_PARTS) {
      this.earlier.splice(FIRST_PARTS, 1);
      this.earlier[FIRST_PARTS].afterGap = true;
    }
  }
}

/** @param {string} text a part of it ends with a line if it can, and never within a character */
function partLength(text) {
  const lines = text.lastIndexOf("\n", PART_CHARS) + 1;
  const astride = (text.codePointAt(PART_CHARS - 1) ?? 0) > 0xffff;
  return lines > PART_CHARS / 2 ? lines : PART_CHARS + Number(astride);
}

/**
 * Saves the very bytes that the pool has. A link could not, as it carries no token.
 *
 * @param {string} path
 * @param {string} name the file's
 */
export async function download(path, name) {
  const pieces = [];
  let [offset, missing] = [0, 0];
  let piece;
  do {
    piece = await readPiece(path, offset);
    pieces.push(piece.bytes);
    missing += piece.skipped;
    offset = piece.next;
  } while (!piece.last && offset - missing < MAX_FILE_BYTES);
  const file = new Blob(pieces, { type: "application/octet-stream" });
  const href = URL.createObjectURL(file);
  /** @type {HTMLElement} */ (html("a", { href, download: name })).click();
  URL.revokeObjectURL(href);
  return [
    `${name} has ${counted(file.size, "byte")}.`,
    missing > 0 &&
      ` It lacks ${counted(missing, "byte")} that the pool did not keep, or cannot reach.`,
    !piece.ended && " The stream had not ended.",
  ];
}
