// The parts that screens are laid out from.

import { el } from "./dom.js";
import { icon } from "./icons.js";

/** @import { Content } from "./dom.js" */
/** @typedef {"good" | "info" | "warning" | "danger"} Tone */

/**
 * A screen's heading, which also names the tab.
 * @param {string} title
 * @param {Content} [purpose]
 */
export function heading(title, purpose) {
  return el("div", "heading", el("h1", "", title), purpose && el("p", "", purpose));
}

/**
 * What the rest of a screen is about, with the ways on from it.
 * @param {string} title
 * @param {Content} says
 * @param {Content[]} ways
 */
export function subject(title, says, ...ways) {
  return el("div", "summary", el("div", "", el("h2", "", quoted(title)), says && p(says)), row(...ways));
}

/**
 * @param {Content} title
 * @param {Content[]} content
 */
export function card(title, ...content) {
  return el("section", "card", title && el("h2", "", title), ...content);
}

/**
 * Something that the reader must not miss.
 * @param {Tone} tone
 * @param {string} title
 * @param {Content[]} content
 */
export function notice(tone, title, ...content) {
  return el("div", `notice ${tone}`, icon(tone), el("div", "stack", el("p", "title", title), ...content));
}

/** @param {Content[]} content */
export function p(...content) {
  return el("p", "", ...content);
}

/** @param {Content[]} content */
export function hint(...content) {
  return el("p", "hint", ...content);
}

/**
 * Begins a phrase of the Go client with a capital, unless it begins with a key, a range or the like.
 * @param {string} text
 */
export function capital(text) {
  return text.replace(/^[a-z](?=[a-z]*[ ,])/, (c) => c.toUpperCase());
}

/**
 * Numbers, keys and digests.
 * @param {string} text
 */
export function code(text) {
  return el("code", { translate: false }, text);
}

/**
 * What somebody else wrote. Its direction of writing does not spread to its neighbours.
 * @param {string} text
 */
export function quoted(text) {
  return el("bdi", { translate: false }, text);
}

/**
 * @param {Tone | "plain"} tone
 * @param {string} text
 */
export function badge(tone, text) {
  return el("span", `badge ${tone}`, text);
}

/**
 * A row of buttons, links or badges.
 * @param {Content[]} content
 */
export function row(...content) {
  return el("div", "row", ...content);
}

/** @param {Content[]} items */
export function list(items) {
  return (
    items.length > 0 &&
    el(
      "ul",
      "",
      items.filter(Boolean).map((item) => el("li", "", item)),
    )
  );
}

/**
 * Names and values. A name without a value is left out.
 * @param {[name: string, value: Content][]} pairs
 */
export function facts(pairs) {
  const given = pairs.filter(([, value]) => value);
  return (
    given.length > 0 &&
    el(
      "dl",
      "facts",
      given.map(([name, value]) => el("div", "", el("dt", "", name), el("dd", "", value))),
    )
  );
}

/**
 * A table that a phone shows as one block for each row. Without rows there is none.
 * @param {string[]} columns A column named "Actions" is labelled only for screen readers.
 * @param {Content[][]} rows
 */
export function table(columns, rows) {
  const head = columns.map((name) => el("th", { scope: "col" }, el("span", name === "Actions" ? "unseen" : "", name)));
  return rows.length > 0 && el("table", "", el("thead", "", el("tr", "", head)), el("tbody", "", tableRows(columns, rows)));
}

/**
 * @param {string[]} columns
 * @param {Content[][]} rows
 */
function tableRows(columns, rows) {
  /** @type {(content: Content, i: number) => HTMLElement} */
  const cell = (content, i) => {
    const td = el("td", "", content);
    td.dataset["column"] = columns[i];
    return td;
  };
  return rows.map((cells) => el("tr", "", cells.map(cell)));
}

/**
 * Content that is folded away until it is asked for.
 * @param {string} summary
 * @param {Content[]} content
 */
export function folded(summary, ...content) {
  return el("details", "", el("summary", "", summary), el("div", "stack", ...content));
}
