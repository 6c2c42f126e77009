// Checks a file that somebody was given.

import { call } from "../bridge.js";
import { card, folded, heading, hint, notice, quoted } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { contentOf, dropZone } from "../ui/files.js";
import { fileField } from "../ui/forms.js";

/** @type {Record<import("../reading.js").Verified["outcome"], import("../ui/blocks.js").Tone>} */
const tones = { valid: "good", undecided: "warning", undone: "danger", fork: "danger" };

/** @param {File} file */
async function attachment(file) {
  return { name: file.name, data: await contentOf(file) };
}

/**
 * Lays out what `cadastre verify` prints, so that a line keeps its indent when it wraps.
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
  /** @param {File} file */
  const act = async (file) => {
    const { outcome, title, text } = await call("verify", {
      file: await attachment(file),
      certificates: await Promise.all(Array.from(certificates.control.files ?? [], attachment)),
    });
    return [notice(tones[outcome], title, hint(quoted(file.name))), card("What it shows", report(text))];
  };
  return [
    heading("Verify a file", "Check a receipt, a saved answer, a recovery’s certificate or a notice. The file does not leave this device."),
    dropZone({ label: "Choose a file to verify", doing: "Checking the file", act }),
    folded("Ask whether a recovery undid it", certificates.node),
  ];
};
