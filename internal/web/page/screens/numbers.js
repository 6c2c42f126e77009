// The routes and records within one of the member's holdings.

import { call } from "../bridge.js";
import { draftButtons, draftForm, keyNeeded } from "../member/drafting.js";
import { capital, card, code, folded, heading, hint, list, row, table } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { form, textField } from "../ui/forms.js";
import { buttonLink, go } from "../ui/links.js";
import { later } from "../ui/work.js";
import { fieldsView } from "../views/answer.js";
import { proofView } from "../views/proof.js";
import { ownWarnings } from "../views/warnings.js";

/** @import { RegisteredRecord, Routing } from "../reading.js" */

/** @type {import("../ui/links.js").Screen} */
export const numbers = (parameter, signal) => {
  const range = parameter("q");
  const query = parameter("page") || `inside:${range}`;
  const draw = async () => {
    const { routing = [], records = [], next, proof, warnings } = await call("lookup", { query }, { signal });
    return [
      await ownWarnings(warnings),
      !range.startsWith("AS") && routesCard(routing),
      recordsCard(records, range, query),
      next && [buttonLink("Next page", "numbers", { q: range, page: next }), narrowing()],
      proofView(proof),
    ];
  };
  return [heading("Routes and records", ["Within ", code(range)]), keyNeeded(), later("Looking the numbers up", draw)];
};

function narrowing() {
  const part = textField("Show only these numbers", { required: true });
  return form({ submit: "Show", doing: "Looking", act: () => go("numbers", { q: part.control.value }) }, part.node);
}

/** @param {Routing[]} routing */
function routesCard(routing) {
  const { place, draftButton } = draftButtons();
  const rows = routing
    .flatMap(({ routes = [] }) => routes)
    .map(({ prefix, origin, maxLength }) => [
      code(prefix),
      code(origin),
      `/${maxLength}`,
      row(draftButton("Remove", `${prefix} from ${origin}`, (asked) => call("draftRoute", { ...asked, prefix, origin, remove: true }))),
    ]);
  return card(
    "Routes",
    table(["Prefix", "Origin", "Maximum length", "Actions"], rows) || hint("No route is signed here."),
    list(routing.flatMap(({ numbers, other = [] }) => other.map((line) => [code(numbers), ": ", line]))),
    place,
    folded("Add a route", routeForm()),
  );
}

function routeForm() {
  const prefix = textField("Prefix", { required: true, help: "Such as 192.0.2.0/24" });
  const origin = textField("Origin", { required: true, help: "Such as AS64496" });
  const maxLength = textField("Maximum length", { inputMode: "numeric", help: "If empty, the prefix’s own" });
  return draftForm(
    "Review the route",
    (asked) =>
      call("draftRoute", { ...asked, prefix: prefix.control.value, origin: origin.control.value, maxLength: maxLength.control.value }),
    el("div", "columns", prefix.node, origin.node, maxLength.node),
  );
}

/**
 * @param {RegisteredRecord[]} records
 * @param {string} within
 * @param {string} query that listed them
 */
function recordsCard(records, within, query) {
  const view = (/** @type {RegisteredRecord} */ { title, fields, range, holding, at }) => {
    const { place, draftButton } = draftButtons();
    return el(
      "div",
      "item",
      el("h3", "", capital(title)),
      fieldsView(fields),
      row(
        buttonLink("Edit", "record", { in: query, title }, title),
        draftButton("Delete", title, (asked) => call("draftRecord", { ...asked, action: "delete", range, holding, at })),
      ),
      place,
    );
  };
  return card(
    "Records",
    records.length > 0 ? records.map(view) : hint("There is no record here."),
    buttonLink("Add a record", "record", { within }),
  );
}
