// Opens, makes and closes the member's key.

import { closeKey, keyChooser, keyFileForm, openKey, secretFields } from "../member/key.js";
import { card, code, facts, heading, hint, notice, p, row } from "../ui/blocks.js";
import { button, copyable } from "../ui/forms.js";
import { buttonLink, redraw } from "../ui/links.js";

/** @type {import("../ui/links.js").Screen} */
export const key = () => {
  const open = openKey();
  return [
    heading(
      "My key",
      "Your key signs your changes. The registry sees only its public half, and this browser never stores the private one.",
    ),
    open ? opened(open) : keyChooser(redraw),
    notice(
      "info",
      "Use a key only on a page that you trust",
      p(code(location.origin), " serves this one, and could steal a key that is used here."),
    ),
  ];
};

/** @param {import("../member/key.js").OpenKey} open */
function opened(open) {
  return [
    card(
      "Your key is open",
      facts([["Kept in", `A ${open.source}, which is asked for at each signature`]]),
      copyable("Public key", open.key),
      hint("Give this to your holder’s manager, to be added as a contact. It is no secret."),
      row(
        buttonLink("Go to my holder", "mine"),
        buttonLink("Enrol or claim", "join"),
        button("Close this key", () => (closeKey(), redraw())),
      ),
    ),
    open.source === "passkey" &&
      card(
        "Keep a backup",
        p("If the passkey is lost, or this page moves to another address, the key is lost too. A backup file has the same key."),
        keyFileForm("Save a backup", "Keep it somewhere safe, away from this device.", secretFields(open).secret),
      ),
  ];
}
