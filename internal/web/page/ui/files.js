// Files to and from the reader's device. Their bytes cross the bridge in base64, and are never uploaded.

import { el, newID } from "./dom.js";
import { icon } from "./icons.js";
import { task } from "./work.js";

/** @import { Content } from "./dom.js" */

// A larger file would exhaust a phone's memory on its way to the Go client.
const mostMiB = 64;

/**
 * @param {File} file
 * @returns {Promise<string>}
 */
export function contentOf(file) {
  return new Promise((resolve, reject) => {
    if (file.size > mostMiB << 20) {
      return reject({ kind: "input", message: `${file.name} has over ${mostMiB} MiB, which is more than this page reads.` });
    }
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).split(",")[1] ?? "");
    reader.onerror = () => reject({ kind: "input", message: `${file.name} could not be read: ${reader.error?.message}` });
    reader.readAsDataURL(file.slice());
  });
}

/**
 * Has the browser save a file.
 * @param {string} name
 * @param {string} base64
 */
export function save(name, base64) {
  const bytes = Uint8Array.from(atob(base64), (c) => c.charCodeAt(0));
  const href = URL.createObjectURL(new Blob([bytes], { type: "application/octet-stream" }));
  el("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/**
 * A place to drop a file on, or to choose one, and below it the result.
 * @param {{label: string, doing: string, act: (file: File, replaced: AbortSignal) => Promise<Content | void>}} options
 */
export function dropZone({ label, doing, act }) {
  const { place, restart } = task(doing);
  // An input for one file ignores a drop of two, and the last result would stay as if it were theirs.
  const input = el("input", { type: "file", multiple: true, id: newID() });
  input.onchange = () => {
    const [file, another] = input.files ?? [];
    input.value = ""; // so that the same file can be chosen again
    if (!file) return;
    void restart((replaced) => {
      if (another) throw { kind: "input", message: "Those are several files. Give one at a time." };
      return act(file, replaced);
    });
  };
  // The input covers the zone unseen, so the browser itself takes a drop.
  const zone = el("div", "drop", icon("file"), el("label", { htmlFor: input.id }, label), el("span", "hint", "or drop it here"), input);
  input.ondragenter = () => zone.classList.add("over");
  input.ondragleave = input.ondrop = () => zone.classList.remove("over");
  return el("div", "stack", zone, place);
}
