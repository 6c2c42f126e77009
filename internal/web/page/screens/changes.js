// What has happened to the member's holder since it last confirmed.

import { call } from "../bridge.js";
import { disputing } from "../member/dispute.js";
import { holderChooser, myHolder } from "../member/holder.js";
import { card, facts, folded, heading, hint, list, notice, p, row, subject } from "../ui/blocks.js";
import { el, fill, moveTo } from "../ui/dom.js";
import { action, button } from "../ui/forms.js";
import { buttonLink } from "../ui/links.js";
import { later } from "../ui/work.js";
import { ageing } from "../views/ageing.js";
import { entriesView } from "../views/entries.js";
import { moment } from "../views/time.js";
import { ownWarnings } from "../views/warnings.js";

/** @import { Changes, ChangesRequest, Entry } from "../reading.js" */
/** @import { Content } from "../ui/dom.js" */

/** @type {import("../ui/links.js").Screen} */
export const changes = (parameter, left) => {
  const request = { holder: myHolder.get(), everything: parameter("all") !== "" };
  return [
    heading("What has changed", "A stolen key signs like its owner, so only you can tell whether each change was yours."),
    request.holder ? later("Finding where to start", () => start(request, left)) : holderChooser(),
  ];
};

/**
 * @param {ChangesRequest} request
 * @param {AbortSignal} signal
 */
async function start(request, signal) {
  const { holder, confirmed, says, costly } = await call("changesCost", request, { signal });
  const read = () => later("Reading the log", async (onProgress) => changesView(await call("changes", request, { signal, onProgress })));
  const place = el("div", "stack");
  const goOn = () => (fill(place, read()), moveTo(place));
  fill(place, costly ? notice("info", "This is a long read", p(says), row(button("Read it", goOn, { className: "primary" }))) : read());
  const since = request.everything || !confirmed ? "All that ever concerned it" : ["Since you confirmed, on ", moment(confirmed)];
  const other = request.everything
    ? buttonLink("Show only what is new", "changes")
    : buttonLink("Show everything", "changes", { all: "1" });
  return [subject(holder.name, since, confirmed && other), place];
}

/** @param {Changes} changes */
async function changesView({ holder, entries, omitted, epoch, complete, summary, proven, notProven, confirm, warnings }) {
  const confirming = confirm && confirmation(confirm, entries.length > 0, omitted);
  const { mark, form } = disputing(holder.query, entries, (any) => confirming && (confirming.hidden = any));
  const basis = facts([
    ["Proven", list(proven)],
    ["Not proven", list(notProven)],
  ]);
  const flagged = entries.filter(({ level }) => level !== "plain");
  const everyday = entries.filter(({ level }) => level === "plain");
  const title = complete ? "This list is proven complete" : "This list is not proven complete";
  return [
    await ownWarnings(warnings),
    ageing({ tone: complete ? "good" : "warning", title, old: `${title}, and may be out of date`, ageSeconds: 0, epoch }, (age) => [
      p(summary, " The log was read ", age, " ago."),
      complete ? folded("What was proven", basis) : basis,
    ]),
    flagged.length > 0 && card("For you to look at", entriesView(flagged, mark)),
    everyday.length > 0 && card("Everyday changes", inSteps(everyday, mark), !!omitted && hint(`${omitted} older ones are left out.`)),
    form,
    confirming,
  ];
}

/**
 * Draws a long list as far as the reader asks.
 * @param {Entry[]} entries
 * @param {(entry: Entry) => Content} mark
 */
function inSteps(entries, mark) {
  const step = 200;
  const rest = entries.slice(step);
  const place = el("div", "stack");
  const more = () => (fill(place, inSteps(rest, mark)), moveTo(place));
  fill(place, row(button(`Show older ones (${rest.length} more)`, more)));
  return [entriesView(entries.slice(0, step), mark), rest.length > 0 && place];
}

/**
 * @param {string} confirm
 * @param {boolean} any
 * @param {number} [omitted]
 */
function confirmation(confirm, any, omitted) {
  const label = omitted ? `I confirm these changes, and the ${omitted} that are left out` : "I confirm these changes";
  const act = async () => {
    await call("confirmChanges", { confirm });
    fill(place, notice("good", "Confirmed", p("Next time, this browser shows you only what is newer.")));
    moveTo(place);
  };
  const place = el("div", "stack", action({ label: any ? label : "Start from here next time", doing: "Confirming", act, primary: true }));
  return place;
}
