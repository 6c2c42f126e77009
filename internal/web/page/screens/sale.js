// Drafts a transfer of numbers.

import { call } from "../bridge.js";
import { draftForm, keyNeeded } from "../member/drafting.js";
import { card, heading } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { contentOf } from "../ui/files.js";
import { fileField, textField } from "../ui/forms.js";

const steps = [
  "You draft the sale, review it and sign.",
  "You send it to the buyer, who signs too.",
  "The registrar approves it, and it is saved.",
];

/** @type {import("../ui/links.js").Screen} */
export const sale = (parameter) => {
  const range = textField("Numbers", { value: parameter("numbers"), required: true, help: "A prefix, a range or an AS number" });
  const to = textField("Buyer", { required: true, help: "Its handle, or “pool” to return the numbers" });
  const evidence = fileField("Evidence", {
    multiple: true,
    help: "Optional, such as the contract. It travels with the draft, and is not published.",
  });
  const days = textField("Days until the draft lapses", { value: "30", required: true, inputMode: "numeric", className: "short" });
  /** @type {import("../member/drafting.js").Drafter} */
  const drafter = async (asked) =>
    call("draftSale", {
      ...asked,
      range: range.control.value,
      to: to.control.value,
      evidence: await Promise.all(Array.from(evidence.control.files ?? [], contentOf)),
      days: days.control.value,
    });
  return [
    heading("Sell numbers", "Nothing moves until the seller, the buyer and the registrar have all signed."),
    el(
      "ol",
      "steps",
      steps.map((step) => el("li", "", step)),
    ),
    keyNeeded(),
    card("", draftForm("Review the sale", drafter, el("div", "columns", range.node, to.node), evidence.node, days.node)),
  ];
};
