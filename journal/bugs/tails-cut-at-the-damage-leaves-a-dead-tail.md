# After a cut just at a damaged stretch, audits list the given-up changes as unwitnessed

**Found by** a model tester, as `tloss-cut-at-the-damage-leaves-a-dead-tail`.

**How it showed.** The last mirror had lost 4 KiB of its tail, and a recovery cut the log just where they began. Every plain audit then
listed 23 of the given-up changes as unwitnessed, from that mirror's URL, and exited 0 (3 of 3). With the damage one entry later it listed none.

**Cause.** A log left its set-aside tails only when it shrank, and this one already ended at the cut. The next epoch's entries fell in the
lost stretch, so none of them contradicted the old file.

**Caused by a fix?** Yes, by d2f27d06, which made the node serve that file.

**Fix.** A mirror that cosigns a larger checkpoint has all that it ever cosigned and no recovery gave up. So it then leaves any set-aside tail that goes on
past its log. That also clears what a cut by 0.19.0 left. To do so on learning the recovery's record would be too early, since the recovery may still be reading that file.

**Tests.** `TestACutJustAtDamageLeavesNoDeadTail`, and `TestAnOwnerLeavesOnlyWhatGoesOnPastItsLog`.
