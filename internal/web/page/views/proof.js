// Says on what an answer rests: what was proven, by how many, and how old it is.

import { facts, folded, list, notice, p } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { duration, moment } from "./time.js";

/** @import { Content } from "../ui/dom.js" */
/** @import { Cosigners, Proof } from "../reading.js" */

/** @param {Cosigners} cosigners */
function named({ signed, quorum, total }) {
  return total > 0 && `${signed.join(", ")} (${quorum} needed)`;
}

/**
 * @param {Proof} proof
 * @param {Content} [more] goes with the details
 */
export function proofView({ checkpoint, cosigned, ageSeconds, stale, witnesses, mirrors, proven, notProven }, more) {
  const doubtful = stale || ageSeconds === undefined;
  return notice(
    doubtful ? "warning" : "good",
    doubtful ? "Proven, but it may be out of date" : "Proven in your browser",
    p(
      `Cosigned by ${witnesses.signed.length} of ${witnesses.total} witnesses`,
      mirrors.total > 0 && ` and ${mirrors.signed.length} of ${mirrors.total} mirrors`,
      ageSeconds === undefined
        ? ". Its age is unknown, since this device’s clock is behind."
        : `, ${duration(ageSeconds)} before it was read.`,
    ),
    folded(
      "What was proven",
      facts([
        ["Proven", list(proven)],
        ["Not proven", list(notProven)],
        ["Checkpoint", checkpoint],
        ["Cosigned", moment(cosigned)],
        ["Witnesses", named(witnesses)],
        ["Mirrors", named(mirrors)],
      ]),
      more && el("div", "", more),
    ),
  );
}
