// Addresses of screens. They lie after the #, so whoever serves the page is told of no query and no draft.

import { el } from "./dom.js";

/** @import { Content } from "./dom.js" */

/**
 * A screen is given its address's parameters, of which a missing one is empty, and a signal that the reader has left it.
 * @typedef {(parameter: (name: string) => string, left: AbortSignal) => Content} Screen
 */

/**
 * @param {string} screen
 * @param {Record<string, string>} [parameters]
 */
export function address(screen, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)).toString();
  return `#/${screen}${query && "?" + query}`;
}

/** Returns the screen that the address bar names. */
export function here() {
  const [, screen = "", query = ""] = /^#\/?([^?]*)\??(.*)$/.exec(location.hash) ?? [];
  return { screen, parameters: new URLSearchParams(query) };
}

/** Draws the present screen afresh. */
export function redraw() {
  dispatchEvent(new HashChangeEvent("hashchange"));
}

/**
 * @param {string} screen
 * @param {Record<string, string>} [parameters]
 */
export function go(screen, parameters) {
  const to = address(screen, parameters);
  if (to === location.hash) redraw();
  else location.hash = to;
}

/**
 * A browser does nothing for a link to where it is, but the reader has asked again.
 * @this {GlobalEventHandlers}
 * @param {MouseEvent} event
 */
function onclick(event) {
  const isHere = this instanceof HTMLAnchorElement && this.hash === location.hash;
  if (isHere && !event.ctrlKey && !event.metaKey && !event.shiftKey) (event.preventDefault(), redraw());
}

/**
 * @param {Content} content
 * @param {string} screen
 * @param {Record<string, string>} [parameters]
 */
export function link(content, screen, parameters) {
  return el("a", { href: address(screen, parameters), onclick }, content);
}

/**
 * A link that looks like a button.
 * @param {string} label
 * @param {string} screen
 * @param {Record<string, string>} [parameters]
 * @param {string} [what] tells the links of one list apart, for screen readers
 */
export function buttonLink(label, screen, parameters, what) {
  return el("a", { href: address(screen, parameters), onclick, className: "button", ariaLabel: what ? `${label} ${what}` : null }, label);
}
