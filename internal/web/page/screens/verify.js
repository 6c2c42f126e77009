// Checks a file that somebody was given.

import { call } from "../bridge.js";
import { card, facts, folded, heading, hint, list, p, quoted, row } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { contentOf, dropZone } from "../ui/files.js";
import { button, fileField } from "../ui/forms.js";
import { ageing } from "../views/ageing.js";
import { entriesView } from "../views/entries.js";
import { warningView } from "../views/warnings.js";

/** @type {Record<import("../reading.js").Verified["outcome"], import("../ui/blocks.js").Tone>} */
const tones = { valid: "good", undecided: "warning", undone: "danger", fork: "danger" };

/** @param {File} file */
async function attachment(file) {
  return { name: file.name, data: await contentOf(file) };
}

/**
 * Lays out lines of text, so that a line keeps its indent when it wraps.
 * @param {string} text
 */
function report(text) {
  const line = (/** @type {string} */ line) => {
    const depth = Math.min(2, Math.ceil((line.length - line.trimStart().length) / 2));
    return el("p", `depth-${depth}`, line.trim());
  };
  const paragraphs = text.trim().split("\n\n");
  return paragraphs.map((paragraph) => el("div", "report", paragraph.split("\n").map(line)));
}

/** @type {import("../ui/links.js").Screen} */
export const verify = () => {
  const certificates = fileField("Certificates", { multiple: true, help: "Choose these first, and then the receipt or the saved answer." });
  /** @type {(file: File, signal: AbortSignal) => Promise<import("../ui/dom.js").Content>} */
  const act = async (file, signal) => {
    const {
      outcome,
      title,
      says,
      epoch,
      text = "",
      entries = [],
      warnings = [],
      proven = [],
      notProven = [],
    } = await call(
      "verify",
      {
        file: await attachment(file),
        certificates: await Promise.all(Array.from(certificates.control.files ?? [], attachment)),
      },
      { signal },
    );
    const basis = facts([
      ["Proven", list(proven)],
      ["Not proven", list(notProven)],
    ]);
    return [
      warnings.map(warningView),
      ageing({ tone: tones[outcome], title, old: title, ageSeconds: 0, epoch }, (age) => [
        p(says),
        hint(quoted(file.name), ", checked ", age, " ago"),
        basis,
      ]),
      (text.trim() !== "" || entries.length > 0) && card("What it shows", text.trim() && report(text), entriesView(entries)),
    ];
  };
  return [
    heading(
      "Verify a file",
      "Check a receipt, a saved answer, a recovery’s certificate or a notice. The file stays on this device, and the registry is asked whether it still stands.",
    ),
    dropZone({ label: "Choose a file to verify", doing: "Checking the file", act }),
    folded(
      "Judge it by a recovery’s certificate",
      certificates.node,
      row(button("Use no certificate", () => (certificates.control.value = ""))),
    ),
  ];
};
