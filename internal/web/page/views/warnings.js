// Draws what the Go client warns of.

import { call } from "../bridge.js";
import { notice, p, row } from "../ui/blocks.js";
import { moveTo, part } from "../ui/dom.js";
import { save } from "../ui/files.js";
import { action, button } from "../ui/forms.js";

/** @import { Warning } from "../reading.js" */

/** @param {Warning} warning */
export function warningView({ kind, title, text, evidence, dismiss }) {
  return notice(
    kind === "alarm" ? "danger" : "warning",
    title,
    p(text),
    evidence && row(button("Save the evidence", () => save(evidence.name, evidence.data))),
    dismiss && action({ label: "Dismiss", doing: "Dismissing", act: () => call("dismiss", { dismiss }).then(() => moveTo(part("main"))) }),
  );
}

/**
 * Draws a reply's warnings, but for those that stand above every screen.
 * @param {Warning[]} warnings
 */
export async function ownWarnings(warnings) {
  if (warnings.length === 0) return null;
  const standing = (await call("warnings", {})).warnings;
  return warnings.filter((own) => !standing.some(({ kind, text }) => kind === own.kind && text === own.text)).map(warningView);
}
