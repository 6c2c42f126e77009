// The one screen that signs. It first shows all that the draft does.

import { call } from "../bridge.js";
import { draft as draftAnother } from "../member/drafting.js";
import { passOn, submit } from "../member/finishing.js";
import { keyChooser, openKey, secretFields } from "../member/key.js";
import { card, code, folded, heading, hint, notice, p } from "../ui/blocks.js";
import { el, fill, moveTo } from "../ui/dom.js";
import { action, button, form } from "../ui/forms.js";
import { address, go, redraw } from "../ui/links.js";
import { failure, later } from "../ui/work.js";
import { effectsView, signaturesView } from "../views/review.js";

/** @import { Content } from "../ui/dom.js" */
/** @import { Review } from "../jobs.js" */
/** @import { OpenKey } from "../member/key.js" */

/** @type {import("../ui/links.js").Screen} */
export const review = (parameter, signal) => {
  const draw = async () => {
    const [id, link] = [parameter("id"), parameter("draft")];
    const draft = id && !link ? id : ((await call("openDraft", { draft: id, link })).draft ?? "");
    const open = openKey();
    const reviewed = await call("review", { draft, signer: open?.key }, { signal });
    const signatures = el("div", "stack", signaturesView(reviewed));
    const next = el("div", "stack");
    /** @type {Desk} */
    const desk = {
      draft,
      show: (content) => (fill(next, content), moveTo(next)),
      signed: (now) => (fill(signatures, signaturesView(now)), keepInAddress(now)),
    };
    // A reload forgets the draft, and must then find it with every signature that it has.
    const keepInAddress = (/** @type {Review} */ { link }) =>
      link && !signal.aborted && history.replaceState(history.state, "", address("review", { id: draft, draft: link }));
    keepInAddress(reviewed);
    fill(next, nextStep(desk, reviewed, open));
    return [effectsView(draft, reviewed), signatures, next];
  };
  return [
    heading("Review", "Read what this does. It is worked out from the very bytes that are signed."),
    later("Checking the draft against the registry", draw),
  ];
};

/**
 * The draft under review, and the two parts of the screen that change. What it does is never redrawn.
 * @typedef {{draft: string, show: (next: Content) => void, signed: (review: Review) => void}} Desk
 */

/** @param {Review} review */
function isReady({ kind, missing }) {
  return kind !== "dispute" && missing.length === 0;
}

/**
 * @param {Desk} desk
 * @param {Review} review
 * @param {OpenKey | undefined} open
 */
function nextStep(desk, review, open) {
  const { draft, show } = desk;
  if (review.unsettled) return settling(desk);
  if (review.logged) {
    return [
      notice("info", "This is in the log already", p(review.logged)),
      isReady(review) && action({ label: "Get its receipt", doing: "Asking", act: () => submit(draft, show) }),
    ];
  }
  if (isReady(review) && review.signed.length > 0) {
    return [
      card("Ready to submit", action({ label: "Submit", doing: "Submitting", act: () => submit(draft, show), primary: true })),
      open && review.canSign && folded("Add your signature first", signing(desk, review, open)),
      withdrawal(draft, review),
    ];
  }
  if (!open) return [notice("info", "To sign, open your key"), keyChooser(redraw)];
  if (review.canSign) return [signing(desk, review, open), withdrawal(draft, review)];
  return [
    notice("info", "There is nothing for your key to sign", p(review.signerNote)),
    passOn(draft, "Pass it on"),
    withdrawal(draft, review),
  ];
}

/**
 * @param {Desk} desk
 * @param {Review} review
 * @param {OpenKey} open
 */
function signing({ draft, show, signed }, { kind, signerNote }, open) {
  const { fields, secret } = secretFields(open);
  const act = async () => {
    const request = { draft, secret: await secret() };
    /** @type {Review} */
    let now;
    try {
      now = await call("sign", request);
    } catch (error) {
      // The registry may have changed what the draft does.
      return [failure(error), button("Review it again", redraw)];
    }
    signed(now);
    if (isReady(now)) return submit(draft, show);
    show([
      notice("info", "Signed, and not yet sent", p("This page keeps no draft, so pass it on before you leave.")),
      passOn(draft, "Pass it on"),
      withdrawal(draft, now),
    ]);
    return null;
  };
  return card(
    "Your signature",
    el("div", "", p(signerNote), hint(code(open.key))),
    kind !== "dispute" && hint("If yours is the last signature that it needs, it is submitted at once."),
    form({ submit: open.source === "passkey" ? "Sign with my passkey" : "Sign", doing: "Signing", act }, fields),
  );
}

/** @param {Desk} desk */
function settling({ draft, show }) {
  const forget = () => call("forgetUnsettled", { draft }).then(() => go("mine"));
  return card(
    "This was sent, and its outcome is unknown",
    p("Settling sends the same signed change again. If it was saved, you get its receipt. It is never made twice."),
    action({ label: "Settle it", doing: "Submitting", act: () => submit(draft, show), primary: true }),
    folded(
      "Give up on it",
      p("The registry may still save it, and this page will no longer remind you."),
      action({ label: "Forget it", doing: "Forgetting", act: forget }),
    ),
  );
}

/**
 * @param {string} draft
 * @param {Review} review
 */
function withdrawal(draft, { kind, signed }) {
  const act = () => draftAnother((asked) => call("draftWithdrawal", { ...asked, draft }));
  return (
    kind === "sale" &&
    signed.length > 0 &&
    folded(
      "Call this sale off",
      p("Either party can withdraw it. Nobody can then submit it, whoever has a copy."),
      action({ label: "Review the withdrawal", doing: "Drafting", act }),
    )
  );
}
