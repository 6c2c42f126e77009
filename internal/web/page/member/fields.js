// Edits the public fields of a record or a holder.

import { hint } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { button, linesField, textField } from "../ui/forms.js";

/** @import { Field } from "../jobs.js" */

/**
 * @param {Field[]} present
 * @param {string[]} offered names that get an empty box, if they are not present
 * @returns {{node: HTMLElement, changed: () => Field[]}} Only what the person altered is signed, so nothing else is vouched for.
 */
export function fieldsEditor(present, offered) {
  /** @type {{name: string, value: () => string, isAltered: () => boolean}[]} */
  const named = [];
  /** @type {(() => Field)[]} */
  const added = [];
  const boxes = el("div", "stack");
  const absent = offered.filter((name) => !present.some((field) => field.name === name)).map((name) => ({ name, value: "" }));
  for (const { name, value } of [...present, ...absent]) {
    const { node, control } = linesField(name, { value, rows: Math.min(value.split("\n").length, 8) });
    const before = control.value; // as the browser has rewritten its line breaks
    const isAltered = () => control.value !== before;
    named.push({ name, value: () => (isAltered() ? control.value : value), isAltered });
    boxes.append(node);
  }
  const add = () => {
    const name = textField("Field’s name");
    const value = linesField("Value", { rows: 1 });
    added.push(() => ({ name: name.control.value, value: value.control.value }));
    boxes.append(el("div", "columns", name.node, value.node));
    name.control.focus();
  };
  // A name that is given again adds a line to what its box has.
  const changed = () => {
    const more = added.map((read) => read()).filter(({ value }) => value);
    const isRepeated = (/** @type {string} */ name) => more.some((field) => field.name.toLowerCase() === name);
    const boxed = named.filter(({ name, value, isAltered }) => (isRepeated(name) ? value() : isAltered()));
    return [...boxed.map(({ name, value }) => ({ name, value: value() })), ...more];
  };
  return {
    node: el(
      "div",
      "stack",
      hint("Fields are public, and stay in the log for good.", present.length > 0 && " To remove one, empty it."),
      boxes,
      button("Add another field", add, { className: "small" }),
    ),
    changed,
  };
}
