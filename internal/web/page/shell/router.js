// Draws the screen that the address names.

import { about } from "../screens/about.js";
import { changes } from "../screens/changes.js";
import { contact } from "../screens/contact.js";
import { history } from "../screens/history.js";
import { join } from "../screens/join.js";
import { key } from "../screens/key.js";
import { lookup } from "../screens/lookup.js";
import { mine } from "../screens/mine.js";
import { numbers } from "../screens/numbers.js";
import { record } from "../screens/record.js";
import { review } from "../screens/review.js";
import { sale } from "../screens/sale.js";
import { sign } from "../screens/sign.js";
import { verify } from "../screens/verify.js";
import { heading } from "../ui/blocks.js";
import { el, fill, moveTo, part } from "../ui/dom.js";
import { icon } from "../ui/icons.js";
import { here, link } from "../ui/links.js";
import { failure } from "../ui/work.js";

/** @import { IconName } from "../ui/icons.js" */
/** @import { Screen } from "../ui/links.js" */

/** @type {Map<string, [screen: Screen, under: string]>} Each screen, with the item of the menu that it belongs to. */
const screens = new Map([
  ["", [lookup, "lookup"]],
  ["lookup", [lookup, "lookup"]],
  ["history", [history, "lookup"]],
  ["verify", [verify, "verify"]],
  ["about", [about, "about"]],
  ["key", [key, "key"]],
  ["mine", [mine, "mine"]],
  ["join", [join, "mine"]],
  ["numbers", [numbers, "mine"]],
  ["record", [record, "mine"]],
  ["contact", [contact, "mine"]],
  ["changes", [changes, "changes"]],
  ["sale", [sale, "sale"]],
  ["sign", [sign, "sign"]],
  ["review", [review, "sign"]],
]);

/** @type {(string | [screen: string, label: string, icon: IconName])[]} */
const menu = [
  "For anyone",
  ["lookup", "Look up", "search"],
  ["verify", "Verify", "file"],
  ["about", "About", "info"],
  "For members",
  ["key", "My key", "key"],
  ["mine", "My holder", "holder"],
  ["changes", "Changes", "clock"],
  ["sale", "Sell", "sale"],
  ["sign", "Sign", "pen"],
];

/** @type {Screen} */
const missing = () => heading("There is no such screen", "Check the address, or choose a screen from the menu.");

/** @param {string} current */
function drawMenu(current) {
  const items = menu.map((item) => {
    if (typeof item === "string") return el("p", "", item);
    const [screen, label, name] = item;
    return Object.assign(link([icon(name), label], screen), { ariaCurrent: screen === current ? "page" : null });
  });
  fill(part("navigation"), items);
}

let leaving = new AbortController();

function draw() {
  leaving.abort();
  leaving = new AbortController();
  const { screen, parameters } = here();
  const [drawScreen, under] = screens.get(screen) ?? [missing, ""];
  drawMenu(under);
  try {
    fill(
      part("screen"),
      drawScreen((name) => parameters.get(name) ?? "", leaving.signal),
    );
  } catch (error) {
    // As when the browser denies this page its storage.
    fill(part("screen"), heading("This screen cannot be shown"), failure(error));
  }
  document.title = `${document.querySelector("h1")?.textContent} – Cadastre`;
}

function moveToHeading() {
  moveTo(document.querySelector("h1") ?? part("main"));
  scrollTo(0, 0);
}

export function startRouter() {
  draw();
  addEventListener("hashchange", () => (draw(), moveToHeading()));
  // Following the link would replace the screen's address.
  part("skip").onclick = (event) => (event.preventDefault(), moveTo(part("main")));
}
