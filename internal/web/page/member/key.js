// The open key. The browser keeps its public half, and where the private half is to be had when something is signed.

import { call } from "../bridge.js";
import { createPasskey, hasPasskeys, usePasskey } from "../passkey.js";
import { card, folded, hint, notice, p } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { contentOf, dropZone, save } from "../ui/files.js";
import { action, fileField, form, textField } from "../ui/forms.js";
import { remembered } from "./remembered.js";

/** @import { Content } from "../ui/dom.js" */
/** @import { Secret } from "../jobs.js" */
/** @typedef {{key: string, source: string}} OpenKey The source is "passkey", "file" or "protected file". */

const stored = remembered("key");

/** @type {{key: string, file: File} | undefined} A handle on the file, which is read anew for each signature. */
let chosen;

/** @returns {OpenKey | undefined} */
export function openKey() {
  const [key, source] = stored.get().split(",");
  return key && source ? { key, source } : undefined;
}

export function closeKey() {
  stored.set("");
  chosen = undefined;
}

/** @param {OpenKey} open */
function remember({ key, source }) {
  stored.set(`${key},${source}`);
  // A browser that is short of room may otherwise drop a member's alarms and unknown outcomes.
  navigator.storage?.persist?.().catch(() => {});
}

/** @param {Secret} secret */
async function openPasskey(secret) {
  remember({ key: (await call("openKey", secret)).key, source: "passkey" });
}

/**
 * @param {File} file
 * @param {AbortSignal} replaced
 */
async function openFile(file, replaced) {
  const opened = await call("openKey", { file: await contentOf(file) });
  replaced.throwIfAborted();
  chosen = { key: opened.key, file };
  remember({ key: opened.key, source: opened.protected ? "protected file" : "file" });
}

/**
 * The fields by which the person gives the open key's secret, and the function that takes it from them.
 * @param {OpenKey} open
 * @returns {{fields: Content, secret: () => Promise<Secret>}}
 */
export function secretFields({ key, source }) {
  const known = chosen?.key === key ? chosen.file : undefined;
  const picker =
    source !== "passkey" && !known && fileField("Key file", { required: true, help: "The browser keeps no copy, so choose it again." });
  const passphrase = source === "protected file" && textField("Passphrase", { type: "password", required: true });
  const fromFile = async () => {
    const file = known ?? (picker && picker.control.files?.[0]);
    if (!file) throw { kind: "input", message: "Choose your key file." };
    const typed = passphrase ? passphrase.control.value : "";
    if (passphrase) passphrase.control.value = "";
    return { file: await contentOf(file), passphrase: typed };
  };
  const secret = async () => {
    const given = await (source === "passkey" ? usePasskey() : fromFile());
    if ((await call("openKey", given)).key !== key) {
      throw {
        kind: "input",
        message: `That ${source === "passkey" ? source : "file"} is not the open key’s. Choose the right one, or change keys under “My key”.`,
      };
    }
    return given;
  };
  return { fields: [picker && picker.node, passphrase && passphrase.node], secret };
}

/**
 * A form that saves a key file: of a new key, or of the one whose secret is given.
 * @param {string} submit
 * @param {Content} then what to do next
 * @param {() => Promise<Secret>} [of]
 */
export function keyFileForm(submit, then, of) {
  const password = /** @type {const} */ ({ type: "password", autocomplete: "new-password" });
  const first = textField("New passphrase", { ...password, help: "Without one, whoever gets the file can sign as you." });
  const second = textField("New passphrase again", password);
  const act = async () => {
    const passphrase = first.control.value;
    if (passphrase !== second.control.value) throw { kind: "input", message: "The two passphrases differ." };
    const { file } = await call("makeKeyFile", { passphrase, of: await of?.() });
    first.control.value = second.control.value = "";
    save(file.name, file.data);
    return notice("good", `Your browser is saving ${file.name}`, p(then));
  };
  return form({ submit, doing: "Making the file", act }, first.node, second.node);
}

/**
 * Lets the person open a key, or make one.
 * @param {() => void} opened
 */
export function keyChooser(opened) {
  const name = textField("Name of the passkey", { required: true, help: "Only your own list of passkeys shows it." });
  const create = async () => openPasskey(await createPasskey(name.control.value)).then(opened);
  const use = async () => openPasskey(await usePasskey()).then(opened);
  return el(
    "div",
    "columns",
    card(
      "A passkey",
      hasPasskeys()
        ? [
            hint(`Your phone, computer or security key holds it. It works only at ${location.hostname}.`),
            action({ label: "Use my passkey", doing: "Waiting for your passkey", act: use, primary: true }),
            folded("Make a new passkey", form({ submit: "Make the passkey", doing: "Waiting for your passkey", act: create }, name.node)),
          ]
        : hint("This browser offers no passkeys at this address. They need a host name, such as localhost, and not an IP address."),
    ),
    card(
      "A key file",
      hint("The command line uses the same files. The file does not leave this device."),
      dropZone({ label: "Choose a key file", doing: "Reading the key", act: (file, replaced) => openFile(file, replaced).then(opened) }),
      // Opening it from the disk shows that it was saved, before anything depends on it.
      folded("Make a new key file", keyFileForm("Make the key file", "Keep a copy somewhere safe. Then choose it above, to open it.")),
    ),
  );
}
