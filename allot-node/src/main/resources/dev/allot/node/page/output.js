// Follows what one attempt prints, keeps the end of it, and says what became of the rest.

import { chosen } from "./address.js";
import { get } from "./api.js";
import { html } from "./dom.js";
import { absence, card, choice, note, warning } from "./parts.js";
import { styledText } from "./terminal.js";

/** @import {Output, Task} from "./types.js" */
/** @import {Source, Sources} from "./sources.js" */

const KEPT_CHARS = 200_000;
/** A cut moves the text under a reader who has scrolled back, so one is made seldom. */
const MAX_CHARS = 300_000;
/** A task may print faster than it is read, so the page is drawn after this many pieces. */
const PIECES_PER_TURN = 40;

const FORMS = { terminal: { title: "As in a terminal" }, raw: { title: "As printed" } };

class Transcript {
  text = "";
  /** Whether something before the end of the text is missing. */
  cut = false;
  ended = false;
  caughtUp = false;
  #offset = 0;
  #decoder = new TextDecoder();

  /** @param {string} path */
  async readMore(path) {
    this.caughtUp = false;
    for (let pieces = 0; pieces < PIECES_PER_TURN && !this.caughtUp; pieces++) {
      /** @type {Output} */
      const piece = await get(`${path}&offset=${this.#offset}`);
      const bytes = Uint8Array.from(atob(piece.bytes), (byte) => byte.charCodeAt(0));
      const text = this.text + this.#decoder.decode(bytes, { stream: !piece.ended });
      this.cut ||= piece.offset > this.#offset || text.length > MAX_CHARS;
      this.text = text.length > MAX_CHARS ? text.slice(-KEPT_CHARS) : text;
      this.#offset = piece.offset + bytes.length;
      this.ended = piece.ended;
      this.caughtUp = piece.ended || bytes.length === 0;
    }
    return this;
  }
}

/**
 * @param {Sources} sources
 * @param {Task} task one that has had an attempt
 */
export function outputCard(sources, task) {
  const attempts = Object.fromEntries([
    ["latest", { title: "Latest attempt" }],
    ...Array.from({ length: task.attempts }, (_, n) => [
      `a${n + 1}`,
      { title: `Attempt ${n + 1}` },
    ]),
  ]);
  const attempt = Number(chosen("attempt", attempts).slice(1)) || task.attempts;
  const latest = attempt === task.attempts;
  const [out, err] = ["stdout", "stderr"].map((stream) => {
    const path = `tasks/${task.id}/output?attempt=${attempt}&stream=${stream}`;
    return sources.read(path, {
      /** @param {Transcript} transcript */
      load: (transcript = new Transcript()) => transcript.readMore(path),
      everyMs: ({ ended, caughtUp }) => (ended ? Infinity : caughtUp ? 1000 : 0),
      version: task.state,
      // Its peer may come back.
      refusalsPass: true,
    });
  });
  const result = latest ? task.result : undefined;
  const common = { task, going: latest && task.state === "running", lost: result?.output_lost };
  return card(
    "Output",
    [
      task.attempts > 1 && choice("attempt", "Attempt", attempts),
      choice("form", "Show output", FORMS),
    ],
    stream("Standard output", out, { ...common, file: task.stdout_file, tail: result?.output }),
    stream("Standard error", err, { ...common, file: task.stderr_file, tail: result?.stderr }),
  );
}

/**
 * @param {string} title
 * @param {Source<Transcript>} source
 * @param {{task: Task, going: boolean, lost?: boolean, file?: string, tail?: string}} about
 *   `tail` is what the result holds of the stream
 */
function stream(title, source, { task, going, lost, file, tail }) {
  const { ended, cut } = source.value ?? {};
  // The result has the end of a stream, even if its peer is gone.
  const onlyTail = !ended && !!source.failure && !!tail;
  const text = onlyTail ? tail : source.value?.text;
  const shown =
    chosen("form", FORMS) === "raw"
      ? { children: [text], lostText: false }
      : styledText(text ?? "");

  function remark() {
    if (file) {
      return note("It was sent to the file ", html("code", {}, file), ", on the task's peer.");
    }
    if (onlyTail) {
      return warning("Only its end is shown, as the rest cannot be had from its peer.");
    }
    if (source.refusal) {
      const expired = lost ? "" : ", or is no longer kept";
      return warning(`${text ? "The rest" : "It"} was lost with its peer${expired}.`);
    }
    if (cut) {
      return note(`Part is left out. "allot logs ${task.id}" prints all that is kept.`);
    }
    if (!source.value) {
      return absence(source);
    }
    if (!ended && !going) {
      return warning("Its peer has not reported how this ends.");
    }
    return !text && note(ended ? "Nothing printed." : "Nothing printed yet.");
  }

  return html(
    "section",
    { class: "stream", "aria-label": title },
    html("h3", {}, title),
    !!text && html("pre", { tabindex: 0, "data-follow": true }, shown.children),
    shown.lostText && note('Some text was drawn over. "As printed" shows all of it.'),
    remark(),
  );
}
