// The holder that this browser's member works for.

import { call } from "../bridge.js";
import { card, hint } from "../ui/blocks.js";
import { form, textField } from "../ui/forms.js";
import { link, redraw } from "../ui/links.js";
import { remembered } from "./remembered.js";

/** Its query, which goes by its id, since a handle can pass to another holder. */
export const myHolder = remembered("holder");

export function holderChooser() {
  const handle = textField("Handle", { required: true, help: "Your organisation’s handle in this registry. This browser remembers it." });
  const act = async () => {
    const { kind, holder, summary } = await call("lookup", { query: handle.control.value });
    if (kind !== "holder" || !holder) throw { kind: "input", message: `${summary} Give a holder’s handle.` };
    myHolder.set(holder.party.query);
    redraw();
  };
  return card(
    "Which holder is yours?",
    form({ submit: "Continue", doing: "Finding the holder", act }, handle.node),
    hint("New here, or no key of yours is listed yet? ", link("Enrol, or claim your holder", "join")),
  );
}

/**
 * Looks the holder up.
 * @param {AbortSignal} signal
 */
export async function lookUpMine(signal) {
  const answer = await call("lookup", { query: myHolder.get() }, { signal });
  if (!answer.holder) throw { kind: "input", message: answer.summary };
  return { ...answer, holder: answer.holder };
}
