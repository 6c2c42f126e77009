// Draws the parts of a lookup's answer.

import { badge, capital, card, code, facts, hint, list, quoted, table } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { link } from "../ui/links.js";

/** @import { Content } from "../ui/dom.js" */
/** @import { AsSet, Field, Holder, Holding, Lookup, Party, RegisteredRecord, Routing } from "../reading.js" */

/** @param {Party} party */
export function partyLink({ name, handle, query }) {
  return link([quoted(name), handle && handle !== name && [" (", quoted(handle), ")"]], "lookup", { q: query });
}

/** @param {string} numbers */
function numbersLink(numbers) {
  return link(code(numbers), "lookup", { q: numbers });
}

/** @param {Field[]} fields */
export function fieldsView(fields) {
  return facts(fields.map(({ name, value }) => [name, quoted(value)]));
}

/** @param {Holder} holder */
function holderView({ party, fields, origin, custodial, signing, contacts }) {
  return [
    card(
      ["Holder: ", partyLink(party)],
      custodial && el("p", "", badge("plain", "Not yet claimed by its member")),
      fieldsView(fields),
      hint(capital(origin)),
    ),
    contacts &&
      card(
        "Contacts",
        signing && hint(signing),
        table(
          ["Key", "Roles", "Source"],
          contacts.map(({ key, roles, origin }) => [code(key), roles, capital(origin)]),
        ),
      ),
  ];
}

/**
 * @param {Holding[]} holdings
 * @param {Party} [known] the holder that the answer shows already
 */
function holdingsView(holdings, known) {
  const others = holdings.some(({ holder }) => holder.id !== known?.id);
  const rows = holdings.map(({ numbers, holder, origin }) => [
    numbersLink(numbers),
    capital(origin),
    ...(others ? [partyLink(holder)] : []),
  ]);
  return card("Holdings", table(["Numbers", "Source", ...(others ? ["Holder"] : [])], rows));
}

/** @param {RegisteredRecord[]} records */
function recordsView(records) {
  const view = (/** @type {RegisteredRecord} */ { title, fields, origin }) =>
    el("div", "item", el("h3", "", capital(title)), fieldsView(fields), hint(capital(origin)));
  return card("Records", records.map(view));
}

/** @param {Routing[]} routing */
function routingView(routing) {
  const routes = routing.flatMap(({ routes = [] }) => routes);
  return card(
    "Routing",
    table(
      ["Prefix", "Origin", "Maximum length"],
      routes.map(({ prefix, origin, maxLength }) => [numbersLink(prefix), numbersLink(origin), `/${maxLength}`]),
    ),
    list(routing.flatMap(({ numbers, other = [] }) => other.map((line) => [code(numbers), ": ", line]))),
  );
}

/** @param {AsSet[]} sets */
function setsView(sets) {
  const view = (/** @type {AsSet} */ { name, query, origin, members }) =>
    el(
      "div",
      "item",
      el("h3", "", link(code(name), "lookup", { q: query })),
      members && el("p", "", code(members.join(" "))),
      hint(capital(origin)),
    );
  return card("AS sets", sets.map(view));
}

/**
 * @param {Lookup} answer
 * @returns {Content}
 */
export function answerView({ holder, holdings, records, routing, sets }) {
  return [
    holder && holderView(holder),
    holdings && holdingsView(holdings, holder?.party),
    routing && routingView(routing),
    records && recordsView(records),
    sets && setsView(sets),
  ];
}
