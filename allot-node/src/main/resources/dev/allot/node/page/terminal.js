// Shows what a program printed as a terminal would: in colour, and with the last state of a line
// that was drawn again and again. Sequences that move about the screen are left out.

import { html } from "./dom.js";

/* eslint-disable no-control-regex */
/** A control sequence, a title or link, or a short escape; or the start of one at the text's end. */
const ESCAPE = /\x1b(?:\[([0-?]*)[ -/]*([@-~]|$)|\][^\x07\x1b\n]*(?:\x07|\x1b\\|$)|[ -/]*[0-~]|$)/;
const TOKEN = new RegExp(`${ESCAPE.source}|\r+\n|[\r\n\x08]|[^\x1b\r\n\x08]+|\x1b`, "g");
/* eslint-enable no-control-regex */

/** A terminal stops the cursor at its edge. */
const MAX_COLUMN = 200;

const COLOURS = ["grey", "red", "green", "yellow", "blue", "magenta", "cyan", ""];

/** @typedef {{colour: string, bold: boolean}} Style */
/** @typedef {{text: string, style: Style}} Run */

/** @type {Style} */
const PLAIN = { colour: "", bold: false };
const BLANK = { text: " ", style: PLAIN };

/**
 * @param {Style} style
 * @param {string} parameters of a "select graphic rendition" sequence
 * @returns {Style}
 */
function restyle(style, parameters) {
  let { colour, bold } = style;
  const codes = parameters.split(";").map(Number);
  for (let index = 0; index < codes.length; index++) {
    const code = codes[index];
    if (code === 38 || code === 48) {
      // These take an index among 256 colours, or three values. The page keeps to its own few.
      index += codes[index + 1] === 5 ? 2 : 4;
    }
    if (code === 0 || code === 1 || code === 22) {
      bold = code === 1;
    }
    if (code === 0 || (code >= 30 && code <= 39) || (code >= 90 && code <= 97)) {
      colour = (code > 0 && COLOURS[code % 10]) || "";
    }
  }
  return { colour, bold };
}

/** One line, with its cursor. Each character takes a column. */
class Line {
  /** @type {Run[]} */
  cells = [];
  column = 0;
  /** Whether any text was drawn over or erased. */
  lostText = false;

  /**
   * @param {string} text
   * @param {Style} style
   */
  write(text, style) {
    this.lostText ||= this.column < this.cells.length;
    while (this.cells.length < this.column) {
      this.cells.push(BLANK);
    }
    for (const character of text) {
      this.cells[this.column++] = { text: character, style };
    }
  }

  /** @param {number} mode 0 for from the cursor, 1 for up to it, 2 for the whole line */
  erase(mode) {
    const from = mode === 0 ? this.column : 0;
    this.lostText ||= from < this.cells.length;
    if (mode === 1) {
      this.cells.fill(BLANK, 0, this.column + 1);
    } else {
      this.cells.splice(from);
    }
  }
}

/** @param {string} printed */
function linesOf(printed) {
  let line = new Line();
  const lines = [line];
  let style = PLAIN;
  for (const [token, parameters, command] of printed.matchAll(TOKEN)) {
    if (command === "m") {
      style = restyle(style, parameters);
    } else if (command === "G") {
      line.column = Math.min(Number(parameters) || 1, MAX_COLUMN) - 1;
    } else if (command === "K") {
      line.erase(Number(parameters));
    } else if (token === "\r") {
      line.column = 0;
    } else if (token.endsWith("\n")) {
      line.cells.push({ text: "\n", style });
      lines.push((line = new Line()));
    } else if (token === "\b") {
      line.column = Math.max(0, line.column - 1);
    } else if (!token.startsWith("\x1b")) {
      line.write(token, style);
    }
  }
  return lines;
}

/** @param {string} printed */
export const withoutEscapes = (printed) => printed.replaceAll(new RegExp(ESCAPE, "g"), "");

/** @param {string} printed */
export function styledText(printed) {
  const lines = linesOf(printed);
  /** @type {{text: string, classes: string}[]} */
  const spans = [];
  for (const { text, style } of lines.flatMap((line) => line.cells)) {
    const classes = `${style.colour && `ink-${style.colour}`} ${style.bold ? "bold" : ""}`.trim();
    const last = spans.at(-1);
    if (last?.classes === classes) {
      last.text += text;
    } else {
      spans.push({ text, classes });
    }
  }
  return {
    children: spans.map(({ text, classes }) =>
      classes ? html("span", { class: classes }, text) : text,
    ),
    lostText: lines.some((line) => line.lostText),
  };
}
