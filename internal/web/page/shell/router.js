// Draws the screen that the address names.

import { lookup } from "../screens/lookup.js";
import { heading } from "../ui/blocks.js";
import { el, fill, moveTo, part } from "../ui/dom.js";
import { icon } from "../ui/icons.js";
import { changeScreen } from "../ui/kept.js";
import { here, link } from "../ui/links.js";
import { failure } from "../ui/work.js";

/** @import { IconName } from "../ui/icons.js" */
/** @import { Screen } from "../ui/links.js" */

/** @type {Map<string, [screen: Screen, under: string]> | undefined} A first lookup need not wait for the other screens' files. */
let screens;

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

async function draw() {
  const { signal, kept } = changeScreen();
  const { screen, parameters } = here();
  const isLookup = screen === "" || screen === "lookup";
  try {
    if (!isLookup && !screens) {
      fill(part("screen"));
      ({ screens } = await import("../screens/all.js"));
      if (signal.aborted) return;
    }
    const [drawScreen, under] = isLookup ? [lookup, "lookup"] : (screens?.get(screen) ?? [missing, ""]);
    drawMenu(under);
    fill(part("screen"), kept ?? drawScreen((name) => parameters.get(name) ?? "", signal));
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
  void draw();
  addEventListener("hashchange", () => void draw().then(moveToHeading));
  // Following the link would replace the screen's address.
  part("skip").onclick = (event) => (event.preventDefault(), moveTo(part("main")));
}
