# `verify` called an answer whole from which a departure had been cut

**Found by** a model acting as tester of the clients and readers.

**How it showed.** The line that a block had left for another registry was deleted from a WHOIS answer, and the proof's first byte set to 5. `verify` said "Proven". No key was needed.

**Cause.** Wording 5 knows no departures, custody or reverse domains. Each difference between wordings had to be disclaimed by hand, and these were not. Wording 5 was also allowed under rules that no release which wrote it can serve.

**Fix.** A verifier writes every older answer again in the newest wording, from the same proofs, and disclaims it if the two differ or a proof is lacking. So a later wording needs no disclaimers of its own. Wordings before 6 are refused from rules 5 on.

**Test.** `TestAnOlderWordingSaysWhatTheNewestDoesOrIsDisclaimed`, `TestAnOldWordingThatHidesADepartureIsNotVouchedFor` and `TestAnOldWordingIsRefusedWhereNoOldReleaseCanServe`.

**Cost.** An honest old answer exits 3 even if it differs only in form, or is a long list whose proof does not show that it has no routes. Three saved answers of 0.7.0 and earlier in the tests changed in that way.
