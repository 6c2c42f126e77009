// The logged changes to some numbers or a holder.

import { call } from "../bridge.js";
import { card, heading, hint, row } from "../ui/blocks.js";
import { buttonLink } from "../ui/links.js";
import { later } from "../ui/work.js";
import { entriesView } from "../views/entries.js";
import { proofView } from "../views/proof.js";
import { ownWarnings } from "../views/warnings.js";

/** @type {import("../ui/links.js").Screen} */
export const history = (parameter, signal) => {
  const subject = parameter("q");
  const draw = async () => {
    const { title, entries, next, proof, warnings } = await call("history", { subject, before: parameter("before") }, { signal });
    return [
      await ownWarnings(warnings),
      proofView(proof),
      card(title, entriesView(entries) || hint("The replica lists no change.")),
      row(
        next && buttonLink("Older changes", "history", { q: subject, before: next }),
        buttonLink("As it is now", "lookup", { q: subject }),
      ),
    ];
  };
  return [heading("History"), later("Reading the history, and checking each entry", draw)];
};
