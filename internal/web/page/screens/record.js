// Creates or edits one record.

import { call } from "../bridge.js";
import { draftForm, keyNeeded } from "../member/drafting.js";
import { fieldsEditor } from "../member/fields.js";
import { capital, card, heading } from "../ui/blocks.js";
import { oneOf, textField } from "../ui/forms.js";
import { later } from "../ui/work.js";

const offered = ["netname", "descr"];

/** @type {import("../ui/links.js").Screen} */
export const record = (parameter, left) => {
  const query = parameter("in");
  if (!query) return [heading("Add a record"), keyNeeded(), creation(parameter("within"))];
  return [heading("Edit a record"), keyNeeded(), later("Looking the record up", () => edit(query, parameter("title"), left))];
};

/** @param {string} within */
function creation(within) {
  const range = textField("Numbers", { required: true, help: within && `A prefix or a range within ${within}` });
  const kind = oneOf("It describes", [
    ["assignment", "An assignment, as to a customer"],
    ["holding", "The holding itself"],
  ]);
  const editor = fieldsEditor([], offered);
  /** @type {import("../member/drafting.js").Drafter} */
  const drafter = (asked) =>
    call("draftRecord", {
      ...asked,
      action: "create",
      range: range.control.value,
      holding: kind.chosen() === "holding",
      fields: editor.changed(),
    });
  return card("", draftForm("Review the record", drafter, range.node, kind.node, editor.node));
}

/**
 * @param {string} query that listed the record
 * @param {string} title
 * @param {AbortSignal} signal
 */
async function edit(query, title, signal) {
  const { records = [] } = await call("lookup", { query }, { signal });
  const [found, another] = records.filter((record) => record.title === title);
  if (!found || another) throw { kind: "input", message: "That record has changed since it was listed. Go back, and choose it again." };
  const { range, holding, at, fields } = found;
  const editor = fieldsEditor(fields, offered);
  return card(
    capital(title),
    draftForm(
      "Review the record",
      (asked) => call("draftRecord", { ...asked, action: "edit", range, holding, at, shown: fields, fields: editor.changed() }),
      editor.node,
    ),
  );
}
