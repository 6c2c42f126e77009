// Makes elements. Every string becomes a text node, so nothing that the registry holds can be markup.

/** @typedef {Node | string | false | null | undefined} Leaf */
/** @typedef {Leaf | Content[]} Content What is false, empty or missing is left out. */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @typedef {Partial<Omit<HTMLElementTagNameMap[Tag], "innerHTML" | "outerHTML" | "innerText" | "textContent" | "style">>} Properties
 */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Properties<Tag>} properties A string is the class.
 * @param {Content[]} content
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function el(tag, properties = "", ...content) {
  const element = document.createElement(tag);
  if (properties) Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
  fill(element, ...content);
  return element;
}

/**
 * Replaces what is in an element.
 * @param {Element} element
 * @param {Content[]} content
 */
export function fill(element, ...content) {
  const nodes = document.createDocumentFragment();
  /** @param {Content} item */
  const add = (item) => {
    if (Array.isArray(item)) item.forEach(add);
    else if (item) nodes.append(typeof item === "string" ? visible(item) : item);
  };
  add(content);
  element.replaceChildren(nodes);
}

// Characters that are not drawn, or that reorder their neighbours. The joiners stay, since Persian and Indic words need them.
const unseen = /(?![\t\n\u200c\u200d])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]/gu;

/**
 * Spells out such characters, so that no name can pass for another, or turn a sentence round.
 * @param {string} text
 */
function visible(text) {
  return text.replace(unseen, (c) => `[U+${(c.codePointAt(0) ?? 0).toString(16).toUpperCase().padStart(4, "0")}]`);
}

/**
 * Returns an element that index.html has.
 * @param {string} id
 */
export function part(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`index.html has no #${id}`);
  return element;
}

let ids = 0;

/** Returns an id that no element has. */
export function newID() {
  return `e${++ids}`;
}

/**
 * Moves the keyboard and the screen reader to something that is no control.
 * @param {HTMLElement} element
 */
export function moveTo(element) {
  element.tabIndex = -1;
  element.focus();
}

/**
 * Has a screen reader say something, where the focus should stay.
 * @param {string} text
 */
export function announce(text) {
  fill(part("announcer"), el("p", "", text));
}
