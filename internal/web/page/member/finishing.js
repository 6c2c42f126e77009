// What becomes of a signed draft: it is submitted, or passed on.

import { call } from "../bridge.js";
import { card, folded, list, notice, p, row } from "../ui/blocks.js";
import { save } from "../ui/files.js";
import { action, button, copyable } from "../ui/forms.js";
import { forgetForms } from "../ui/kept.js";
import { buttonLink, redraw } from "../ui/links.js";
import { failure, later, sentence } from "../ui/work.js";
import { questionView } from "./drafting.js";
import { myHolder } from "./holder.js";

/** @import { Content } from "../ui/dom.js" */
/** @import { Tone } from "../ui/blocks.js" */

/** @type {Record<string, [Tone, string]>} */
const outcomes = {
  saved: ["good", "Saved"],
  impaired: ["warning", "Saved, but not in full force"],
  refused: ["danger", "Refused"],
};

/**
 * Submits a draft, and has show draw each outcome in place of the last.
 * @param {string} draft
 * @param {(outcome: Content) => void} show
 * @param {string[]} answers
 * @returns {Promise<void>}
 */
export async function submit(draft, show, answers = []) {
  /** @param {string} label */
  const again = (label) => action({ label, doing: "Submitting", act: () => submit(draft, show, answers), primary: true });
  try {
    const { outcome, says, details, receipts, question } = await call("submit", { draft, answers });
    if (question) return show(questionView(question, (answer) => submit(draft, show, [...answers, answer])));
    if (receipts.length > 0) forgetForms();
    const [tone, title] = outcomes[outcome] ?? ["warning", "The outcome is unknown"];
    show([
      notice(tone, title, p(sentence(says)), list(details)),
      !(outcome in outcomes) && again("Settle it"),
      // After a hold or a pause the same draft may pass, and gathering its signatures may have taken days.
      outcome === "refused" && folded("Try it again, or keep it", again("Submit again"), passOn(draft, "Keep it for later")),
      row(
        receipts.map(({ name, data }, i) =>
          button(receipts.length > 1 ? `Save receipt ${i + 1}` : "Save the receipt", () => save(name, data)),
        ),
        outcome in outcomes && myHolder.get() && buttonLink("Go to my holder", "mine"),
      ),
    ]);
  } catch (error) {
    show([failure(error), row(button("Review it again", redraw)), again("Submit again"), passOn(draft, "Or keep it for later")]);
  }
}

/**
 * The file needs the registry's proofs. A failure to get them must hide neither the review nor an outcome.
 * @param {string} draft
 * @param {string} title
 */
export function passOn(draft, title) {
  const draw = async () => {
    const { file, link, advice } = await call("share", { draft });
    return [
      p(advice),
      link && copyable("Link", new URL(`#/review?draft=${link}`, location.href).href),
      row(button("Save as a file", () => save(file.name, file.data), link ? {} : { className: "primary" })),
    ];
  };
  return card(title, later("Adding the proofs", draw));
}
