// Keeps an alarm, a fence and any unknown outcome above every screen.

import { call } from "../bridge.js";
import { list, notice, p } from "../ui/blocks.js";
import { fill, part } from "../ui/dom.js";
import { here, link } from "../ui/links.js";
import { failure, work } from "../ui/work.js";
import { noteRecovery } from "../views/ageing.js";
import { warningView } from "../views/warnings.js";

/** @import { Unsettled } from "../jobs.js" */

/** @param {Unsettled[]} drafts */
function unsettledView(drafts) {
  return notice(
    "warning",
    drafts.length === 1 ? "A change of yours has an unknown outcome" : `${drafts.length} changes of yours have an unknown outcome`,
    p("It may have been saved. Do not draft it again: settling it is safe, and never makes it twice."),
    list(drafts.map(({ draft, says }) => link(["Settle: ", says], "review", { id: draft }))),
  );
}

// A screen reader reads the banners whenever they are drawn, so they are drawn only when they change.
let shown = "";
let turn = Promise.resolve();

async function refresh() {
  // Each is asked by itself, so that neither's failure hides the other.
  const [warned, unsettled] = await Promise.allSettled([call("warnings", {}), call("unsettled", {})]);
  if (warned.status === "fulfilled") noteRecovery(warned.value.recovered ?? 0);
  const state = JSON.stringify([warned, unsettled]);
  if (state === shown) return;
  shown = state;
  fill(
    part("banners"),
    warned.status === "rejected" ? failure(warned.reason) : warned.value.warnings.map(warningView),
    unsettled.status === "rejected"
      ? warned.status !== "rejected" && failure(unsettled.reason)
      : unsettled.value.drafts.length > 0 && unsettledView(unsettled.value.drafts),
  );
}

const askEvery = 30_000;

export function watchForBanners() {
  const again = () => void (turn = turn.then(refresh));
  work.addEventListener("done", again);
  // A failure is for a screen to tell of, when it needs the registry.
  let isAsking = false;
  const ask = async () => {
    again(); // another tab may have learnt something
    if (document.hidden || isAsking) return;
    isAsking = true;
    await call("enquire", {}).catch(() => {});
    isAsking = false;
    again();
  };
  document.addEventListener("visibilitychange", ask);
  setInterval(ask, askEvery);
  // A first lookup asks by itself, and must not share a slow link.
  if (here().screen === "lookup" && here().parameters.has("q")) again();
  else void ask();
}
