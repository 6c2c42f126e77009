// Draws logged changes, newest first.

import { badge, capital, code, folded, hint, list, p, quoted } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { moment } from "./time.js";

/** @import { Content } from "../ui/dom.js" */
/** @import { Entry } from "../reading.js" */

/** @param {Entry["level"]} level */
function mark(level) {
  if (level === "attention") return badge("warning", "Check this");
  if (level === "alarm") return badge("danger", "Not shown to be the holder’s");
  return level === "undone" && badge("info", "Undone by a recovery");
}

/**
 * An order for a thousand holders would bury the entries around it.
 * @param {string} says
 */
function exactly(says) {
  const text = el("p", "says", capital(says));
  return says.length > 600 ? folded("All that it says", text) : text;
}

/**
 * @param {Entry[]} entries
 * @param {(entry: Entry) => Content} [control] goes under each
 */
export function entriesView(entries, control) {
  const items = entries.map((entry) =>
    el(
      "li",
      `level-${entry.level}`,
      el("div", "row", hint(el("strong", "", `Entry ${entry.index}`), entry.when && [" · ", moment(entry.when)]), mark(entry.level)),
      entry.headline ? el("p", "headline", entry.headline) : el("p", "says", capital(entry.says)),
      list(entry.notes ?? []),
      el(
        "div",
        "exact",
        entry.headline && exactly(entry.says),
        entry.signers?.map(({ key, name }) => p("Signed by ", name && [quoted(name), ", "], code(key))),
      ),
      control?.(entry),
    ),
  );
  return items.length > 0 && el("ol", "entries", items);
}
