# A leader confirmed a hold that was already over

**Found by** a model acting as tester of the stated limits, as `listed-hold-is-over-when-it-is-confirmed`. It is what [an earlier fix](hold-is-dated-early.md) left.

**How it showed.** A new leader and the witnesses' proxies had clocks that were three hours slow. A hold for two hours was confirmed, and seconds later the sale was saved.
A test showed the same of a leader whose clocks had both stood still, as in a virtual machine's pause.

**Cause.** The leader read the time from the `Date` header, which a proxy may replace. And it asked only if its own two clocks disagreed on the age of its last reading.

**Fix.** A witness puts its time in the body of its reply about holds. The leader asks before it confirms any hold, and the comparison of its clocks is deleted.
The time is not signed: witnesses of earlier releases give only the header, so whoever could alter a body could strip a signature too. A hold is still never dated before the time that the witnesses have signed.
Dating the hold again at the first quorum was not tried, since that duty would be lost with the leader, after the operator had been told another end.

**Test.** `TestAHoldIsDatedByTheWitnessesThemselves`, and `TestALeaderThatWasSuspendedDatesNoHoldEarly`, which now stops both clocks. Both were seen failing.

**Cost.** Confirming a hold takes one more round trip to the witnesses, and shortening one takes two edits of the list. It is in force as soon as before.
