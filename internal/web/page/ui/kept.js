// Keeps a screen with a half-filled form, for the reader who goes on to a key or a review, and then back.

import { part } from "./dom.js";

const mostKept = 20;

/** @type {Map<string, {nodes: Node[], leaving: AbortController}>} By the id of their places in the tab's history. */
const screens = new Map();
/** @type {WeakSet<Element>} Only these are kept, so that no passphrase is. */
const forms = new WeakSet();

let present = { id: "", leaving: new AbortController(), typed: false };

addEventListener("input", () => (present.typed = true));

/** @param {HTMLFormElement} form */
export function worthKeeping(form) {
  forms.add(form);
  return form;
}

/** Tells whether drawing the screen afresh would lose what the reader typed. */
export function isTypedIn() {
  return present.typed && Array.from(document.forms).some((form) => forms.has(form));
}

/** Once a change is saved, the forms that led to it show what is no longer so. */
export function forgetForms() {
  for (const { leaving } of screens.values()) leaving.abort();
  screens.clear();
}

/**
 * Leaves the present screen for the one that the address names.
 * @returns {{signal: AbortSignal, kept?: Node[]}} The signal tells that the new screen is left in its turn, and not kept.
 */
export function changeScreen() {
  if (typeof history.state !== "string") history.replaceState(String(Math.random()), "");
  const id = history.state;
  if (id !== present.id && isTypedIn()) screens.set(present.id, { nodes: [...part("screen").childNodes], leaving: present.leaving });
  else present.leaving.abort();
  const kept = screens.get(id);
  for (const old of [id, ...Array.from(screens.keys()).slice(0, -mostKept)]) screens.delete(old);
  present = { id, leaving: kept?.leaving ?? new AbortController(), typed: !!kept };
  return { signal: present.leaving.signal, kept: kept?.nodes };
}
