// Labelled controls. Values go to the Go client as they were typed: it alone judges them.

import { row } from "./blocks.js";
import { announce, el, fill, newID } from "./dom.js";
import { task } from "./work.js";

/** @import { Content, Properties } from "./dom.js" */

/**
 * @template {HTMLInputElement | HTMLTextAreaElement | HTMLSelectElement} Control
 * @param {Content} label
 * @param {string} help
 * @param {Control} control
 */
function labelled(label, help, control) {
  control.id = newID();
  const note = help && el("p", { className: "hint", id: newID() }, help);
  if (note) control.setAttribute("aria-describedby", note.id);
  return { node: el("div", "field", el("label", { htmlFor: control.id }, label), control, note), control };
}

/**
 * @param {string} label
 * @param {Properties<"input"> & {help?: string}} [options]
 */
export function textField(label, { help = "", ...properties } = {}) {
  return labelled(label, help, el("input", { type: "text", autocomplete: "off", autocapitalize: "off", spellcheck: false, ...properties }));
}

/**
 * @param {string} label
 * @param {Properties<"textarea"> & {help?: string}} [options]
 */
export function linesField(label, { help = "", ...properties } = {}) {
  return labelled(label, help, el("textarea", { rows: 3, autocapitalize: "off", spellcheck: false, ...properties }));
}

/**
 * @param {string} label
 * @param {Properties<"input"> & {help?: string}} [options]
 */
export function fileField(label, { help = "", ...properties } = {}) {
  return labelled(label, help, el("input", { type: "file", ...properties }));
}

/**
 * @param {Content} label
 * @param {Properties<"input"> & {help?: string}} [options]
 */
export function checkbox(label, { help = "", ...properties } = {}) {
  const field = labelled(label, help, el("input", { type: "checkbox", ...properties }));
  field.node.className = "choice";
  return field;
}

/**
 * @param {string} legend
 * @param {Content[]} content
 */
export function group(legend, ...content) {
  return el("fieldset", "", el("legend", "", legend), ...content);
}

/**
 * One choice among several. The first is chosen at the start.
 * @template {string} Value
 * @param {string} legend
 * @param {[[Value, string], ...[Value, string][]]} options
 */
export function oneOf(legend, options) {
  const name = newID();
  const boxes = options.map(([, label], i) => checkbox(label, { type: "radio", name, checked: i === 0 }));
  const chosen = () => (options[boxes.findIndex((box) => box.control.checked)] ?? options[0])[0];
  return {
    node: group(
      legend,
      boxes.map((box) => box.node),
    ),
    chosen,
  };
}

/** @typedef {() => Promise<Content | void> | Content | void} Act What it returns is shown, and so is what it throws. */

/**
 * @param {{submit: string, doing: string, act: Act}} options
 * @param {Content[]} fields
 */
export function form({ submit, doing, act }, ...fields) {
  const { place, start } = task(doing);
  /** @param {SubmitEvent} event */
  const onsubmit = (event) => (event.preventDefault(), start(act));
  return el("form", { className: "stack", onsubmit }, ...fields, row(el("button", "primary", submit)), place);
}

/**
 * @param {string} label
 * @param {() => unknown} onclick
 * @param {Properties<"button">} [properties]
 */
export function button(label, onclick, properties = {}) {
  return el("button", { type: "button", onclick, ...properties }, label);
}

/**
 * A button and the place for its result.
 * @param {{label: string, doing: string, act: Act, primary?: boolean}} options
 */
export function action({ label, doing, act, primary = false }) {
  const { place, start } = task(doing);
  return el("div", "stack", row(button(label, () => start(act), primary ? { className: "primary" } : {})), place);
}

/**
 * Text to hand to somebody, with a button that copies it.
 * @param {string} label
 * @param {string} text
 */
export function copyable(label, text) {
  const field = textField(label, { value: text, readOnly: true, className: "mono" });
  field.control.onfocus = () => field.control.select();
  const copy = async () => {
    field.control.select(); // where the browser refuses, the reader can copy by hand
    try {
      await navigator.clipboard.writeText(text);
      fill(copier, "Copied");
      announce("Copied");
    } catch {
      announce("The browser refused to copy. The text is selected.");
    }
  };
  const copier = button("Copy", copy);
  field.node.append(el("div", "joined", field.control, copier));
  return field.node;
}
