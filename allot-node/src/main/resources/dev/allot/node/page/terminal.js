// Shows what a program printed as a terminal would: in colour, and with the last state of a line
// that was drawn again and again. Sequences that move about the screen are left out.

import { html } from "./dom.js";

/* eslint-disable no-control-regex */
/** A control sequence, a title or link, or a short escape; or the start of one at the text's end. */
const ESCAPE = /\x1b(?:\[([0-?]*)[ -/]*([@-~]|$)|\][^\x07\x1b\n]*(?:\x07|\x1b\\|$)|[ -/]*[0-~]|$)/;
const TOKEN = new RegExp(`${ESCAPE.source}|\r+\n|[\r\n\x08]|[^\x1b\r\n\x08]+|\x1b`, "g");
/* eslint-enable no-control-regex */

const COLOURS = ["grey", "red", "green", "yellow", "blue", "magenta", "cyan", ""];

/** @typedef {{colour: string, bold: boolean}} Style */
/** @typedef {{text: string, style: Style}} Run */

/** @type {Style} */
const PLAIN = { colour: "", bold: false };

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

/** @param {string} printed */
function runsOf(printed) {
  /** @type {Run[]} */
  const runs = [];
  let lineStart = 0;
  let returned = false;
  let style = PLAIN;
  for (const [token, parameters, command] of printed.matchAll(TOKEN)) {
    if (command === "m") {
      style = restyle(style, parameters);
    } else if (token === "\r" || command === "G") {
      returned = true;
    } else if (token.endsWith("\n")) {
      lineStart = runs.push({ text: "\n", style });
      returned = false;
    } else if (token === "\b") {
      const last = runs.slice(lineStart).findLast((run) => run.text);
      if (last) {
        last.text = last.text.slice(0, -1);
      }
    } else if (!token.startsWith("\x1b")) {
      runs.length = returned ? lineStart : runs.length;
      runs.push({ text: token, style });
      returned = false;
    }
  }
  return runs;
}

/** @param {string} printed */
export function plainText(printed) {
  return runsOf(printed)
    .map((run) => run.text)
    .join("");
}

/** @param {string} printed */
export function styledText(printed) {
  /** @type {{text: string, classes: string}[]} */
  const spans = [];
  for (const { text, style } of runsOf(printed)) {
    const classes = `${style.colour && `ink-${style.colour}`} ${style.bold ? "bold" : ""}`.trim();
    const last = spans.at(-1);
    if (last?.classes === classes) {
      last.text += text;
    } else {
      spans.push({ text, classes });
    }
  }
  return spans.map(({ text, classes }) =>
    classes ? html("span", { class: classes }, text) : text,
  );
}
