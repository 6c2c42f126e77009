// Who holds some numbers, and what a holder has.

import { call } from "../bridge.js";
import { card, code, facts, heading, hint, row, subject } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { save } from "../ui/files.js";
import { action } from "../ui/forms.js";
import { buttonLink, go } from "../ui/links.js";
import { later } from "../ui/work.js";
import { answerView } from "../views/answer.js";
import { proofView } from "../views/proof.js";
import { ownWarnings } from "../views/warnings.js";

/** @type {import("../ui/links.js").Screen} */
export const lookup = (parameter, left) => {
  const query = parameter("q");
  return [
    heading(
      "Look up",
      !query && "Ask who holds an address, a prefix or an AS number. Your browser checks each answer’s proof, and believes no server.",
    ),
    searchForm(query),
    query ? later("Asking the registry, and checking its proof", () => answer(query, left)) : examples(),
  ];
};

/** @param {string} value */
function searchForm(value) {
  const input = el("input", {
    type: "search",
    value,
    required: true,
    ariaLabel: "Numbers or holder",
    placeholder: "Numbers or holder",
    autocapitalize: "off",
    spellcheck: false,
  });
  /** @param {SubmitEvent} event */
  const onsubmit = (event) => (event.preventDefault(), go("lookup", { q: input.value }));
  return el("form", { role: "search", className: "joined search", onsubmit }, input, el("button", "primary", "Look up"));
}

function examples() {
  return card(
    "What you can ask",
    facts([
      ["An address", code("192.0.2.1")],
      ["A prefix or range", [code("2001:db8::/32"), " or ", code("192.0.2.0-192.0.2.99")]],
      ["An AS number", code("AS64496")],
      ["A holder", ["Its handle, such as ", code("EXAMPLE")]],
      ["Records in a range", code("inside:192.0.2.0/24")],
      ["An AS set", code("set:AS64496:AS-CUSTOMERS")],
    ]),
    hint("You need no account."),
  );
}

/**
 * @param {string} query
 * @param {AbortSignal} signal
 */
async function answer(query, signal) {
  const found = await call("lookup", { query, save: true }, { signal });
  const { title, summary, proof, receipt, history, links = [], next } = found;
  const saver =
    receipt && action({ label: "Save this answer with its proof", doing: "Saving", act: () => save(receipt.name, receipt.data) });
  return [
    await ownWarnings(found.warnings),
    subject(title, summary, history && buttonLink("History", "history", { q: history })),
    proofView(proof, saver),
    answerView(found),
    row(
      next && buttonLink("Next page", "lookup", { q: next }),
      links.map(({ label, query }) => buttonLink(label, "lookup", { q: query })),
    ),
  ];
}
