// Adds a contact to the member's holder, or changes one.

import { call } from "../bridge.js";
import { draftButtons, draftForm, keyNeeded } from "../member/drafting.js";
import { holderChooser, lookUpMine, myHolder } from "../member/holder.js";
import { badge, card, code, folded, heading, p, quoted, row, table } from "../ui/blocks.js";
import { checkbox, group, linesField, textField } from "../ui/forms.js";
import { later } from "../ui/work.js";

/** @import { Contact } from "../reading.js" */

/** @type {[role: string, may: string][]} */
const roles = [
  ["edit", "Records, routes and public details"],
  ["transfer", "Selling and buying numbers"],
  ["manage", "Contacts, thresholds and erasure"],
];

/** @type {import("../ui/links.js").Screen} */
export const contact = (parameter, left) => {
  const edited = parameter("key");
  const draw = async () => {
    const { party, contacts } = (await lookUpMine(left)).holder;
    const present = contacts?.find(({ key }) => key === edited);
    if (edited && !present) throw { kind: "input", message: "This contact has been removed." };
    const whole = contactForm(party.query, edited, present);
    const title = ["A contact of ", quoted(party.name)];
    if (!present || present.range) return card(title, whole);
    return card(
      title,
      p(code(edited)),
      rolesTable(party.query, present),
      folded("Limit it to some numbers, or replace its details", whole),
    );
  };
  return [
    heading(edited ? "Edit a contact" : "Add a contact"),
    keyNeeded(),
    myHolder.get() ? later("Looking your holder up", draw) : holderChooser(),
  ];
};

/**
 * @param {string} holder
 * @param {Contact} contact
 */
function rolesTable(holder, { key, roleNames }) {
  const { place, draftButton } = draftButtons();
  const rows = roles.map(([role, may]) => {
    const grant = !roleNames.includes(role);
    const toggle = draftButton(grant ? "Grant" : "Revoke", role, (asked) => call("draftRole", { ...asked, holder, key, role, grant }));
    return [[role, " ", !grant && badge("good", "Granted")], may, row(toggle)];
  });
  return [table(["Role", "For", "Actions"], rows), place];
}

/**
 * @param {string} holder
 * @param {string} value
 * @param {Contact} [present]
 */
function contactForm(holder, value, present) {
  const key = textField("Public key", {
    value,
    required: true,
    readOnly: !!present,
    className: "mono",
    help: "Its owner finds it under “My key”.",
  });
  const boxes = roles.map(([role, help]) => checkbox(role, { value: role, help, checked: !!present?.roleNames.includes(role) }));
  const range = textField("Only for these numbers", {
    value: present?.range ?? "",
    help: "Optional, for a customer or a script. It goes with the role edit alone.",
  });
  const details = linesField("Contact details", { help: "Optional. They are not published, and can be erased." });
  /** @type {import("../member/drafting.js").Drafter} */
  const drafter = (asked) =>
    call("draftContact", {
      ...asked,
      holder,
      shown: present && [{ name: "roles", value: present.roles }],
      key: key.control.value,
      roles: boxes.filter(({ control }) => control.checked).map(({ control }) => control.value),
      range: range.control.value,
      details: details.control.value,
    });
  return draftForm(
    "Review the contact",
    drafter,
    key.node,
    group(
      "Roles",
      boxes.map(({ node }) => node),
    ),
    range.node,
    details.node,
  );
}
