# A draft needed one that was withdrawn

**Found by** a model acting as tester of notices, by reading. The model that fixed it reproduced it.

**How it showed.** A record's creation fell in part, and got no draft since a later edit stands. An edit of the fallen part was drafted, and refused.

**Cause.** Whole drafts were withdrawn after the later ones had been tried on top of them.

**Fix.** The drafts are tried again without them, as they are without a withheld transfer.

**Test.** `TestNoDraftNeedsOneThatIsWithdrawn`, seen failing.

**Cost.** One more reading of the fallen changes.

**The invariant.** `TestSigningEveryDraftGivesBackTheServedState` checks on seeded work that all drafts are saved, and give back what was served, where all of that work fell. It does not hold where a transfer is withheld for the sake of later changes that stand: what that transfer had ended is then back, as the ruling has it.
