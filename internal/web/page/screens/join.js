// The two ways to become a member with a key.

import { call } from "../bridge.js";
import { draftForm, keyNeeded } from "../member/drafting.js";
import { card, folded, heading, hint } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { checkbox, linesField, textField } from "../ui/forms.js";

/** @type {import("../ui/links.js").Screen} */
export const join = (parameter) => [
  heading("Enrol or claim", "Either way you sign a request with your key, and pass it to the registry to approve."),
  keyNeeded(),
  claim(parameter("holder")),
  enrol(),
];

/** @param {string} value */
function claim(value) {
  const handle = textField("Handle of the holder", { value, required: true });
  return card(
    "Claim a holder",
    hint("For an organisation that the registry already lists, and whose data its staff still keep. From then on, you do."),
    draftForm("Review the claim", (asked) => call("draftClaim", { ...asked, holder: handle.control.value }), handle.node),
  );
}

function enrol() {
  const handle = textField("New handle", { required: true, help: "A short name, such as EXAMPLE." });
  const name = textField("Organisation’s name", { required: true });
  const country = textField("Country", { help: "Two letters, such as ZA." });
  const details = linesField("Your contact details", { help: "Optional. They are not published, and can be erased." });
  const noLastResort = checkbox("The trustees may never act for this holder", {
    help: "If its keys are lost, its numbers can then never be changed or sold.",
  });
  /** @type {import("../member/drafting.js").Drafter} */
  const drafter = (asked) =>
    call("draftEnrolment", {
      ...asked,
      handle: handle.control.value,
      fields: [
        { name: "name", value: name.control.value },
        { name: "country", value: country.control.value },
      ].filter(({ value }) => value),
      details: details.control.value,
      noLastResort: noLastResort.control.checked,
    });
  return card(
    "Enrol a new holder",
    hint("For an organisation that the registry does not list yet. Its handle, name and country are public."),
    draftForm(
      "Review the enrolment",
      drafter,
      name.node,
      el("div", "columns", handle.node, country.node),
      details.node,
      folded("Last resort", noLastResort.node),
    ),
  );
}
