// Package disputes weighs holders' signed disputes against the log, and says what they would add to a ruling.
//
// No signature settles who is right. A thief signs with the keys that it stole or added, and a seller can regret a
// real sale. So this package refuses what the log disproves, holds back what is contested, beyond its signers'
// powers or harmful if false, and says who signed the rest. The trustees decide.
//
// # Outcomes
//
//   - Refused: The file is altered, is for another registry, or is from before the latest recovery.
//   - Refused: It names an entry to which the holder is no party. The pool may also name what its keys approved.
//   - Refused: No signer was the holder's contact before the first entry that it names, or was given to it by an
//     order.
//   - Held back: Two files of one holder conflict, another party stands by the change, or the holder is a suspect.
//   - Held back: No signer counts, or those that do speak for other keys without the manage role.
//   - Held back: Its signer accuses other keys, but calls itself stolen, sold to a suspect, or changed during the
//     intrusion.
//   - Held back: The stolen key is also another holder's, or the registry's.
//   - Held back, `UNCONFIRMED`: It would add anything to the ruling, or confirms a change that the ruling does not
//     except for its holder.
//   - A caution: Its only signer is itself in question, or changed during the intrusion.
//   - A caution: A change that it confirms falls all the same.
//   - A caution: It dates a theft before any other sign of one.
//
// The older key does not win a conflict, since a thief may have stolen the oldest. Ask the holder by another way,
// remove the false file, and give `--accept FILE` if the true one is still held back.
//
// An accepted dispute dates its thefts back, voids what it disowns, and excepts what it confirms from its holder's
// keys. It decides only what is still open, in this order:
//
//  1. The flags, and all that the ruling has already.
//  2. The exceptions that earlier recoveries certified for a stolen key.
//  3. What the disputes disown.
//  4. What they confirm. If another party has that key too, this takes `--except`.
//
// Where an earlier step decided the opposite, the dispute is shown as `OVERRULED`, and the status is 6. Only you
// know which is right, so give the flag that it names. A `--stolen` that only repeats the ruling's start counts as
// that earlier step, the first time.
package disputes
