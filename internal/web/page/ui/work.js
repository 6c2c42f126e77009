// Shows that something is under way, and how it failed.

import { capital, notice, p } from "./blocks.js";
import { announce, el, fill, moveTo } from "./dom.js";

/** @import { Content } from "./dom.js" */
/** @import { Tone } from "./blocks.js" */

/** @type {Record<string, [Tone, string]>} */
const failures = {
  input: ["warning", "That cannot be used"],
  false: ["danger", "Do not rely on this file: it is forged, damaged, or another registry’s"],
  refused: ["danger", "Refused"],
  alarm: ["danger", "Stopped by an alarm"],
  fenced: ["warning", "The registry takes no changes now"],
  unknown: ["warning", "The outcome is unknown"],
  cancelled: ["info", "Stopped"],
  unreachable: ["warning", "No proven answer came"],
};

/** Tells the shell, by the event "done", that a piece of work has ended. It may have met an alarm or a fence. */
export const work = new EventTarget();

/** @param {unknown} error */
export function failure(error) {
  const { kind, message } = Object(error);
  const [tone, title] = failures[kind] ?? ["danger", "That did not work"];
  // The client's own words for an alarm name a file that only it can open.
  const says = kind === "alarm" ? "The notice at the top of this page says why, and has the evidence." : String(message ?? error);
  const shown = notice(tone, title, p(sentence(says)));
  shown.role = "alert";
  return shown;
}

/**
 * Gives a message of the Go client, which is in lower case, the look of a sentence.
 * @param {string} text
 */
export function sentence(text) {
  return capital(text).replace(/[^.?!:]$/, "$&.");
}

/** @param {string} doing */
function spinner(doing) {
  return el("p", "working", doing + "…");
}

/**
 * A place whose content is still to come.
 * @param {string} doing
 * @param {(report: (progress: {says: string, fraction?: number}) => void) => Promise<Content>} draw
 */
export function later(doing, draw) {
  const place = el("div", "stack");
  /** @param {{says: string, fraction?: number}} progress */
  const report = ({ says, fraction }) => {
    if (place.ariaBusy) fill(place, spinner(says), fraction !== undefined && el("progress", { value: fraction, ariaLabel: doing }));
  };
  const load = async () => {
    place.ariaBusy = "true";
    fill(place, spinner(doing));
    try {
      fill(place, await draw(report));
      if (place.isConnected) announce(place.querySelector(".title, h2")?.textContent ?? "Loaded");
    } catch (error) {
      const again = () => (moveTo(place), load());
      fill(place, failure(error), Object(error).kind !== "input" && el("button", { type: "button", onclick: again }, "Try again"));
    }
    place.ariaBusy = null;
    work.dispatchEvent(new Event("done"));
  };
  void load();
  return place;
}

/**
 * A place for the progress and the result of a control's work, and the function that starts that work.
 * A start is ignored while the last one runs. The control is not disabled meanwhile, since that would lose the keyboard's place.
 * To restart is to ask something else, so the last one is told to stop, and its result is never shown.
 * @param {string} doing
 */
export function task(doing) {
  const place = el("div", "stack result");
  let latest = new AbortController();
  /** @param {(replaced: AbortSignal) => Promise<Content | void> | Content | void} act */
  const restart = async (act) => {
    latest.abort();
    const { signal } = (latest = new AbortController());
    place.ariaBusy = "true";
    fill(place, spinner(doing));
    announce(doing);
    try {
      const result = (await act(signal)) ?? null;
      if (signal.aborted) return;
      fill(place, result);
      if (result && place.isConnected) moveTo(place);
    } catch (error) {
      if (signal.aborted) return;
      fill(place, failure(error));
      place.scrollIntoView({ block: "nearest" });
    }
    place.ariaBusy = null;
    work.dispatchEvent(new Event("done"));
  };
  /** @type {typeof restart} */
  const start = async (act) => void (place.ariaBusy || (await restart(act)));
  return { place, start, restart };
}
