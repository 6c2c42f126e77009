// Opens a draft that somebody passed on.

import { call } from "../bridge.js";
import { card, heading } from "../ui/blocks.js";
import { contentOf, dropZone } from "../ui/files.js";
import { form, textField } from "../ui/forms.js";
import { go } from "../ui/links.js";

/**
 * @param {import("../jobs.js").OpenRequest} request
 * @param {AbortSignal} [replaced]
 */
async function open(request, replaced) {
  const { draft = "" } = await call("openDraft", request);
  if (!replaced?.aborted) go("review", { id: draft });
}

/** @type {import("../ui/links.js").Screen} */
export const sign = () => {
  const link = textField("Link to a draft", {
    required: true,
    help: "Paste it here if it leads to a page other than the one that you trust.",
  });
  const doing = "Reading the draft";
  return [
    heading(
      "Sign a draft",
      "Open a sale, an enrolment or a claim that was sent to you. You see what it does before you sign. The registrar approves here too.",
    ),
    dropZone({ label: "Choose a draft", doing, act: async (file, replaced) => open({ file: await contentOf(file) }, replaced) }),
    card("", form({ submit: "Open the link", doing, act: () => open({ link: link.control.value }) }, link.node)),
  ];
};
