# A dispute reversed the trustees' later start of a theft

**Found by** a model acting as tester (`suspect-dispute-moves-back-a-start`).

**How it showed.** A theft was dated by `"since"`, and the trustees moved its start past an honest sale. An accepted dispute moved it back with status 0, and the buyer lost its block.

**Cause.** A start counted as postponed only if `rule` moved it from an index. A start that was moved by editing the file was not marked either.

**Fix.** A time is compared by the index that the audit gave it. An edit is found by comparing the file with the version that was last tried. Where neither tells, the start counts as postponed, since the dispute is then only shown as `OVERRULED`, with the flag that follows it.

**Test.** `TestADisputeMovesBackNoStartThatWasPostponedFromATimeOrByHand`.
