# An earlier quarantine counts only by its root

**Problem.** A theft is quarantined because an earlier entry removed the thief's key. A second recovery gives that
entry up as lost, and keeps the verdict because it has the first certificate. A third, without a certificate, worked
the list out again from the log with the hole in it, where the theft is valid. It gave the block to the thief, and
`verify --log` agreed, since it made the same mistake. Release 0.3.0 refused only a hole that was new since the
*latest* recovery. An export passed no list at all, and saved progress did not record which list it had kept.

**Options.**

| Option | Outcome |
|---|---|
| Refuse if a hole is newer than *any* recovery before which it lies | Tried as a patch, and it stops this case. It reasons about when a list might be wrong, so it refuses where the hole changed nothing, and misses any other cause of a wrong list. |
| Compare the root after the main replay, by the verdicts before the old head | Not built. It costs no second replay, but does not work when a new ruling or a new hole adds verdicts there, so it needs the next option as well. |
| Get the list first, and accept it only by its root (chosen) | One rule for a list that is given, fetched, saved or recomputed. If no source has it, the old recoveries are replayed first, which about doubles that one audit. Its directory then keeps the list. |

So that the slow path is rare, mirrors store the list before they cosign a recovery, and serve it, as replicas do.
They demand it only for the opening checkpoint. Demanding it for every checkpoint would have stopped writes during an
upgrade from 0.3.0, whose leaders cannot send it.

**Adoption.** If every copy is lost and the log gives another root, a refusal with no way on would end the registry.
The trustees may then adopt what the log gives, by its root, in a line of the record. That root replaces the old one
for good. Accepting either would let one record stand for two states once the true list turned up.

**Saved progress.** Its digest now covers the list's root. That alone would have thrown away the state in every
monitor's directory at each recovery and at the upgrade, so progress that names no list is still extended if its
own verdicts before the recovery's head hash to the same root.

`internal/e2e/sources/quarantine_test.go` has each of these cases.
