// Says on what an answer rests: what was proven, by how many, and how old it is.

import { facts, folded, list, p } from "../ui/blocks.js";
import { el } from "../ui/dom.js";
import { ageing } from "./ageing.js";
import { moment } from "./time.js";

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
export function proofView({ checkpoint, cosigned, ageSeconds, epoch, witnesses, mirrors, proven, notProven }, more) {
  return ageing({ tone: "good", title: "Proven in your browser", old: "Proven, but it may be out of date", ageSeconds, epoch }, (age) => [
    p(
      `Cosigned by ${witnesses.signed.length} of ${witnesses.total} witnesses`,
      mirrors.total > 0 && ` and ${mirrors.signed.length} of ${mirrors.total} mirrors`,
      ageSeconds === undefined ? ". Its age is unknown, since this device’s clock is behind." : [", ", age, " ago."],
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
  ]);
}
