# One run of `recover --irregular void` certified an unchecked theft

**Found by** a model following up earlier testers' leads.

**How it showed.** A liar spoiled a forgery's tile for the first replay, and served it to the second. The theft was applied, and
its tile was said to be given up.

**Cause.** The second pass took the first one's word for every signature, and read the sources anew.

**Fix.** Every later pass, those of `voidStretch` too, keeps out the holes of the first, and fails on a new one. The replay would
also refuse the filled hole by itself. If the only source of some entries loses them between two passes, the command exits 1 and
must be run again.

**Test.** `TestAPassThatVoidsNeverAppliesAForgery`, and `TestTheRecoverCommandCertifiesNoTheftThatTurnsUpBetweenItsPasses`, which
runs the real program. The finder's script passed with this fix. It then stopped running, because `--irregular void` leaves a
change after a hole to the trustees. The second test stands in for it, with the irregular change before the hole, and fails on 0.4.0.
