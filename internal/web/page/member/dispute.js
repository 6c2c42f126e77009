// Gathers which changes the member disowns, and which keys it says were stolen.

import { call } from "../bridge.js";
import { card, code, hint } from "../ui/blocks.js";
import { el, fill } from "../ui/dom.js";
import { checkbox, group, linesField, textField } from "../ui/forms.js";
import { draftForm } from "./drafting.js";
import { openKey } from "./key.js";

/** @import { Entry } from "../reading.js" */
/** @import { Theft } from "../jobs.js" */

/**
 * @param {string} holder
 * @param {Entry[]} entries newest first
 * @param {(any: boolean) => void} marked is told whether any entry is marked
 */
export function disputing(holder, entries, marked) {
  /** @type {Set<Entry>} */
  const disowned = new Set();
  /** @type {{theft: Theft, control: HTMLInputElement}[]} */
  let suspects = [];
  const thefts = el("div", "stack");
  const mine = textField("Later entries that you did make with a stolen key", { help: "Optional. Their numbers, with commas between." });
  const note = linesField("Note for the trustees", { help: "Optional" });

  const update = () => {
    const ticked = suspects.filter(({ control }) => control.checked).map(({ theft }) => theft.key);
    // Going from new to old leaves each key with the first marked entry that it signed.
    const first = new Map(
      entries.filter((entry) => disowned.has(entry)).flatMap(({ index, signers = [] }) => signers.map(({ key }) => [key, index])),
    );
    const names = new Map(entries.flatMap(({ signers = [] }) => signers.map(({ key, name }) => [key, name])));
    const whose = (/** @type {string} */ key) =>
      [key === openKey()?.key && "your open key", names.get(key)].filter(Boolean).map((name) => `It is ${name}. `);
    const boxes = Array.from(first, ([key, from]) => ({
      theft: { key, from },
      ...checkbox([code(key), " was stolen"], {
        checked: ticked.includes(key),
        help: `${whose(key).join("")}This disowns all that it signed from entry ${from} on.`,
      }),
    }));
    suspects = boxes;
    fill(
      thefts,
      boxes.length > 0 && [
        group(
          "Stolen keys",
          boxes.map(({ node }) => node),
        ),
        mine.node,
      ],
    );
    form.hidden = disowned.size === 0;
    marked(disowned.size > 0);
  };

  /** @type {import("./drafting.js").Drafter} */
  const drafter = (asked) =>
    call("draftDispute", {
      ...asked,
      holder,
      notMine: Array.from(disowned, ({ index }) => index),
      stolen: suspects.filter(({ control }) => control.checked).map(({ theft }) => theft),
      mine: mine.control.value.split(/[\s,]+/).filter(Boolean),
      note: note.control.value,
    });
  const form = card(
    "Dispute what you marked",
    hint(
      "You sign a statement, and send it to the registry. It changes nothing by itself: the trustees decide. Remove a stolen key from your contacts too.",
    ),
    draftForm("Review the dispute", drafter, thefts, note.node),
  );
  form.hidden = true;

  /** @param {Entry} entry */
  const mark = (entry) => {
    if (!entry.id || entry.level === "undone") return null; // a recovery, or its word on a change
    const { node, control } = checkbox("This was not me", { ariaLabel: `This was not me: entry ${entry.index}` });
    control.onchange = () => (control.checked ? disowned.add(entry) : disowned.delete(entry), update());
    return node;
  };
  return { mark, form };
}
