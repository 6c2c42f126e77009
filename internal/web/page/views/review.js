// Draws what a draft does, and who has signed it.

import { call } from "../bridge.js";
import { badge, capital, card, code, facts, hint, list, notice, p, quoted } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { save } from "../ui/files.js";
import { action } from "../ui/forms.js";

/** @import { EnclosedDocument, Effect, Review } from "../jobs.js" */

/**
 * @param {string} draft
 * @param {EnclosedDocument} document
 * @param {number} i
 */
function documentView(draft, { hash, bytes }, i) {
  const act = () => call("draftDocument", { draft, hash }).then(({ name, data }) => save(name, data));
  return el(
    "div",
    "document",
    action({ label: `Save document ${i + 1}`, doing: "Saving", act }),
    hint(`${bytes.toLocaleString("en")} bytes, `, code(hash)),
  );
}

/**
 * @param {string} draft
 * @param {Review} review
 */
export function effectsView(draft, { title, effects }) {
  const view = (/** @type {Effect} */ effect) =>
    el(
      "div",
      "item",
      effect.headline ? effect.headline !== title && el("h3", "", effect.headline) : el("p", "says", effect.says),
      facts(effect.facts.map(({ label, value }) => [label, quoted(value)])),
      effect.losses.length > 0 && notice("danger", "What would be lost", list(effect.losses)),
      effect.warnings.length > 0 && notice("warning", "Before you sign", list(effect.warnings)),
      effect.documents.map((document, i) => documentView(draft, document, i)),
      effect.headline && el("div", "exact", el("p", "says", el("strong", "", "Exactly: "), effect.says), effect.change && p(effect.change)),
    );
  return card(title, effects.map(view));
}

/** @param {Review} review */
export function signaturesView({ signed, missing }) {
  const items = [
    signed.map(({ key, is }) => el("li", "", badge("good", "Signed"), el("div", "", capital(is), hint(code(key))))),
    missing.map((who) => el("li", "", badge("plain", "Needed"), el("div", "", who))),
  ];
  return signed.length + missing.length > 0 && card("Signatures", el("ul", "signatures", items));
}
