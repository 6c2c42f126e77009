// The member's holder: its numbers, its contacts and its public details.

import { call } from "../bridge.js";
import { draftButtons, draftForm, keyNeeded } from "../member/drafting.js";
import { fieldsEditor } from "../member/fields.js";
import { holderChooser, lookUpMine, myHolder } from "../member/holder.js";
import { openKey } from "../member/key.js";
import { badge, capital, card, code, folded, heading, hint, notice, p, quoted, row, subject, table } from "../ui/blocks.js";
import { button, oneOf, textField } from "../ui/forms.js";
import { buttonLink, link, redraw } from "../ui/links.js";
import { later } from "../ui/work.js";
import { fieldsView } from "../views/answer.js";
import { proofView } from "../views/proof.js";
import { ownWarnings } from "../views/warnings.js";

/** @import { Holder, Lookup } from "../reading.js" */

/** @type {import("../ui/links.js").Screen} */
export const mine = (parameter, signal) => {
  if (!myHolder.get()) return [heading("My holder", "Manage your organisation’s numbers, records, routes and contacts."), holderChooser()];
  const draw = async () => {
    const answer = await lookUpMine(signal);
    const { holder } = answer;
    const page = parameter("page");
    return [
      await ownWarnings(answer.warnings),
      subject(
        holder.party.name,
        holder.party.name !== holder.party.handle && quoted(holder.party.handle),
        buttonLink("What has changed", "changes"),
      ),
      standing(holder),
      numbersCard(page ? await call("lookup", { query: page }, { signal }) : answer),
      contactsCard(holder),
      detailsCard(holder),
      proofView(answer.proof),
    ];
  };
  return [
    heading("My holder"),
    later("Looking your holder up", draw),
    button("Switch to another holder", () => (myHolder.set(""), redraw())),
  ];
};

/**
 * Says what keeps the reader from changing this holder.
 * @param {Holder} holder
 */
function standing({ party, custodial, contacts = [] }) {
  if (custodial) {
    return notice(
      "info",
      "The registry still looks after this holder",
      p(link("Claim it", "join", { holder: party.handle }), " to put it under your own key."),
    );
  }
  const key = openKey()?.key;
  if (!key) return keyNeeded();
  return (
    !contacts.some((contact) => contact.key === key) &&
    notice("warning", "Your key is not a contact of this holder", p("Ask one of its managers to add ", link("your public key", "key"), "."))
  );
}

/** @param {Lookup} answer */
function numbersCard({ holdings = [], next }) {
  const rows = holdings.map(({ numbers, origin }) => [
    code(numbers),
    capital(origin),
    row(buttonLink("Manage", "numbers", { q: numbers }, numbers), buttonLink("Sell", "sale", { numbers }, numbers)),
  ]);
  return card(
    "Numbers",
    table(["Numbers", "Source", "Actions"], rows) || hint("This holder has no numbers yet."),
    next && buttonLink("More numbers", "mine", { page: next }),
  );
}

/** @param {Holder} holder */
function contactsCard({ party, signing, contacts = [] }) {
  const holder = party.query;
  const { place, draftButton } = draftButtons();
  const rows = contacts.map(({ key, roles }) => [
    [code(key), key === openKey()?.key && [" ", badge("good", "Your key")]],
    roles,
    row(
      buttonLink("Edit", "contact", { key }, key),
      draftButton("Remove", key, (asked) => call("draftContactRemoval", { ...asked, holder, key })),
    ),
  ]);
  const role = oneOf("For", [
    ["transfer", "Selling and buying numbers"],
    ["manage", "Changing contacts and thresholds"],
  ]);
  const count = textField("Signatures needed", { required: true, inputMode: "numeric" });
  return card(
    "Contacts",
    signing && hint(signing),
    table(["Key", "Roles", "Actions"], rows),
    place,
    buttonLink("Add a contact", "contact"),
    folded(
      "Change how many must sign",
      draftForm(
        "Review the threshold",
        (asked) => call("draftThreshold", { ...asked, holder, role: role.chosen(), count: count.control.value }),
        role.node,
        count.node,
      ),
    ),
  );
}

/** @param {Holder} holder */
function detailsCard({ party, fields }) {
  const editor = fieldsEditor(fields, ["descr", "abuse-mailbox"]);
  const shown = [...fields, { name: "handle", value: party.handle }];
  return card(
    "Public details",
    fieldsView(fields),
    folded(
      "Edit these details",
      draftForm(
        "Review the details",
        (asked) => call("draftHolderFields", { ...asked, holder: party.query, shown, fields: editor.changed() }),
        editor.node,
      ),
    ),
  );
}
