// Follows what one attempt prints, shows any part of it, and says what became of the rest.

import { chosen } from "./address.js";
import { html } from "./dom.js";
import { few } from "./format.js";
import { absence, asOf, card, choice, note, warning } from "./parts.js";
import { styledText } from "./terminal.js";
import { download, Transcript } from "./transcript.js";

/** @import {Task} from "./types.js" */
/** @import {Actions} from "./actions.js" */
/** @import {Child} from "./dom.js" */
/** @import {Source, Sources} from "./sources.js" */

const FORMS = { terminal: { title: "As in a terminal" }, raw: { title: "As printed" } };

/**
 * @param {Sources} sources
 * @param {Actions} actions
 * @param {Task} task one that has had an attempt
 */
export function outputCard(sources, actions, task) {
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
    const source = sources.read(path, {
      /** @param {Transcript} transcript */
      load: (transcript = new Transcript()) =>
        (transcript.onlyTail ? new Transcript() : transcript).readMore(path),
      everyMs: ({ onlyTail, ended, caughtUp }) =>
        onlyTail ? 5000 : ended ? Infinity : caughtUp ? 1000 : 0,
      version: task.state,
      // Its peer may come back.
      refusalsPass: true,
    });
    const file = `${task.id}.${attempt}.${stream}.txt`;
    const printed = !!source.value?.end.text && !source.refusal;
    const saving = printed && { title: "Download", run: () => download(path, file) };
    return { source, setting: `${stream}-part`, buttons: actions.buttons(file, [saving]) };
  });
  const result = latest ? task.result : undefined;
  const going = latest && task.state === "running";
  const common = { going, parked: going && task.cause === "suspended", lost: result?.output_lost };
  return card(
    "Output",
    [
      asOf(out.source, err.source),
      task.attempts > 1 && choice("attempt", "Attempt", attempts),
      choice("form", "Show output", FORMS),
    ],
    stream("Standard output", out, { ...common, file: task.stdout_file, tail: result?.output }),
    stream("Standard error", err, { ...common, file: task.stderr_file, tail: result?.stderr }),
  );
}

/**
 * @param {string} title
 * @param {{source: Source<Transcript>, setting: string, buttons: Child}} reading
 * @param {{going: boolean, parked: boolean, lost?: boolean, file?: string, tail?: string}} about
 *   `tail` is what the result holds of the stream
 */
function stream(title, { source, setting, buttons }, { going, parked, lost, file, tail }) {
  const { ended, end, earlier = [] } = source.value ?? {};
  const parts = Object.fromEntries([
    ["end", { title: `The end (part ${end?.number})` }],
    ...earlier.map(({ number }) => [
      `p${number}`,
      { title: number === 1 ? "The start (part 1)" : `Part ${number}` },
    ]),
  ]);
  const wanted = chosen(setting, parts);
  const part = earlier.find(({ number }) => `p${number}` === wanted) ?? end;
  const gaps = [...earlier, end].flatMap((each) => (each?.afterGap ? `part ${each.number}` : []));
  // The result has the end of a stream, even if its peer is gone.
  const unanswered = !ended && !!source.failure && !!tail;
  const onlyTail = unanswered || source.value?.onlyTail;
  const text = unanswered ? tail : part?.text;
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
    if (source.old) {
      return warning("This is not being followed now. The task may have printed more.");
    }
    if (!source.value) {
      return absence(source);
    }
    if (!ended && !going) {
      return warning("Its peer has not reported how this ends.");
    }
    if (parked && !ended) {
      return warning(`${text ? "The rest" : "It"} is on a peer that fell silent.`);
    }
    return !text && note(ended ? "Nothing printed." : "Nothing printed yet.");
  }

  return html(
    "section",
    { class: "stream", "aria-label": title },
    html(
      "header",
      {},
      html("h3", {}, title),
      earlier.length > 0 && !onlyTail && choice(setting, "Part", parts),
      buttons,
    ),
    !!text &&
      html("pre", { tabindex: 0, "data-key": wanted, "data-follow": part === end }, shown.children),
    shown.lostText && note('Some text was drawn over. "As printed" shows all of it.'),
    gaps.length > 0 && !onlyTail && warning(`Some output before ${few(gaps)} was not kept.`),
    remark(),
  );
}
