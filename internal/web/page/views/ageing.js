// A verdict that says how old it is, for as long as it stays on a screen.

import { notice, row } from "../ui/blocks.js";
import { el, fill } from "../ui/dom.js";
import { button } from "../ui/forms.js";
import { isTypedIn } from "../ui/kept.js";
import { redraw } from "../ui/links.js";
import { duration } from "./time.js";

/** @import { Content } from "../ui/dom.js" */
/** @import { Tone } from "../ui/blocks.js" */

// Witnesses cosign an idle log again every few seconds.
const staleAfterSeconds = 30;

/** The epoch that the latest known recovery opened. */
let recovered = 0;

/** @type {WeakMap<Element, {epoch: number, update: () => void}>} */
const verdicts = new WeakMap();

const onScreen = () => Array.from(document.querySelectorAll(".ageing")).flatMap((node) => verdicts.get(node) ?? []);
const updateAll = () => onScreen().forEach(({ update }) => update());

// Timers stand still in a tab that is hidden or put away, so an age is also set before its screen is seen again.
setInterval(updateAll, 1000);
addEventListener("pageshow", updateAll);
addEventListener("hashchange", () => requestAnimationFrame(updateAll));
document.addEventListener("visibilitychange", updateAll);

/**
 * Reads a screen again if a recovery has overtaken it, unless that would lose what was typed.
 * @param {number} epoch
 */
export function noteRecovery(epoch) {
  if (epoch <= recovered) return;
  recovered = epoch;
  updateAll();
  if (onScreen().some((verdict) => verdict.epoch < epoch) && !isTypedIn()) redraw();
}

/**
 * @param {{tone: Tone, title: string, old: string, ageSeconds: number | undefined, epoch: number}} verdict
 *   Its title becomes old once it is stale, as it is from the start if its age is unknown.
 * @param {(age: Node) => Content} draw
 */
export function ageing({ tone, title, old, ageSeconds = Infinity, epoch }, draw) {
  // One clock stops while the device sleeps, and the other can be set back.
  const [wall, steady] = [Date.now(), performance.now()];
  const age = el("span");
  const content = draw(age);
  const node = el("div", "ageing");
  let shown = "";
  const update = () => {
    const seconds = ageSeconds + Math.max(Date.now() - wall, performance.now() - steady) / 1000;
    if (Number.isFinite(seconds)) fill(age, duration(seconds));
    const state = epoch < recovered ? "overtaken" : seconds > staleAfterSeconds ? "stale" : "fresh";
    if (state === shown) return;
    shown = state;
    const again = row(button("Ask again", redraw));
    if (state === "fresh") fill(node, notice(tone, title, content));
    else if (state === "stale") fill(node, notice(tone === "good" ? "warning" : tone, old, content, again));
    else fill(node, notice("danger", "This is from before a recovery, which may have undone it", content, again));
  };
  update();
  verdicts.set(node, { epoch, update });
  return node;
}
