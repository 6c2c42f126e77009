// The way from a form to the review. Nothing here signs.

import { notice, p, row } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { button, form } from "../ui/forms.js";
import { worthKeeping } from "../ui/kept.js";
import { go, link } from "../ui/links.js";
import { task } from "../ui/work.js";
import { openKey } from "./key.js";

/** @import { Content } from "../ui/dom.js" */
/** @import { Asked, Drafted, Question } from "../jobs.js" */
/** @typedef {(asked: Asked) => Promise<Drafted>} Drafter */

/**
 * Puts a question that only the person can answer.
 * @param {Question} question
 * @param {(answer: string) => Promise<Content | void>} then
 */
export function questionView({ text, choices }, then) {
  const { place, start } = task("Going on");
  const buttons = choices.map(({ label, answer }) => button(label, () => start(() => then(answer))));
  return el("div", "stack", notice("info", "Your decision is needed", p(text), row(buttons)), place);
}

/**
 * Drafts, and goes to the review, or returns what must be asked first.
 * @param {Drafter} drafter
 * @param {string[]} answers
 * @returns {Promise<Content | void>}
 */
export async function draft(drafter, answers = []) {
  const open = openKey();
  if (!open) return keyNeeded();
  const from = location.hash;
  const { draft: id = "", question } = await drafter({ signer: open.key, answers });
  if (question) return questionView(question, (answer) => draft(drafter, [...answers, answer]));
  if (location.hash === from) go("review", { id });
}

/** Says that a key is needed, unless one is open. */
export function keyNeeded() {
  if (openKey()) return null;
  const shown = notice("info", "No key is open", p("To change anything, first ", link("open or make your key", "key"), "."));
  // The reader may come back to this very screen with a key.
  const check = () => openKey() && (shown.remove(), removeEventListener("hashchange", check));
  addEventListener("hashchange", check);
  return shown;
}

/**
 * @param {string} submit
 * @param {Drafter} drafter
 * @param {Content[]} fields
 */
export function draftForm(submit, drafter, ...fields) {
  return worthKeeping(form({ submit, doing: "Drafting", act: () => draft(drafter) }, ...fields));
}

/** A place for the results of a list's buttons, and the function that makes such a button. */
export function draftButtons() {
  const { place, start } = task("Drafting");
  /**
   * @param {string} label
   * @param {string} what tells the buttons of one list apart, for screen readers
   * @param {Drafter} drafter
   */
  const draftButton = (label, what, drafter) => button(label, () => start(() => draft(drafter)), { ariaLabel: `${label} ${what}` });
  return { place, draftButton };
}
