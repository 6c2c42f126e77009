# Mirrors deleted evidence on trustees' signatures that were no order

**Found by** a model acting as tester of the rules.

**How it showed.** A holder that had refused last resort asked for a sale's contract to be erased, and the trustees signed too. The replicas
kept it, all three mirrors deleted it, and it was gone once a replica lost its disk. An order in the name of a holder that
was no party did the same.

**Cause.** The mirror counted trustees' signatures. The rules also need the holder to have the trustees as its last resort, and to be a party.

**Fix.** A mirror reads both from its own log, through [the reconciler](../erasures.md). A state proof from the leader was ruled out, since
the leader may be the intruder. The leader also refuses such an erasure. After a start, a mirror only withholds an ordered
document until it has read the whole log.

**Test.** `TestTrusteesSignaturesThatAreNoOrderEraseNothing`, `TestOrderIsNotCarriedOutUntilItsHoldersEnrolmentIsRead`.
