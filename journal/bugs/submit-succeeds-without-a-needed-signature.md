# A change that was logged without a needed signature was reported as saved

Also `resubmit-calls-valid-change-undersigned`.

**Found by** a model acting as tester of the fixes to the client. It came with the fix for [the second signer](rules-second-signer-never-settles.md), and was never released.

**How it showed.** Two managers signed a change that lowers their threshold to 1. A hostile leader logged it with one signature and applied it. The command
exited 0, and the next recovery set the change aside. The other way round, a second submission of a sound change that raises the threshold exited 4.

**Cause.** The client judged the logged signatures by the present state. That comes after the change, and the leader seals it.

**Fix.** Any missing signature gives status 4, unless the log itself shows that the others were enough. The client reads every entry up to the change,
hashes them into the cosigned checkpoint, and has package `keyring` work out the contacts just before it. What a recovery set aside is proven against its record.

The first fix judged an older entry by the parties' histories. A history is not proven complete, so a leader that also left out the change that raised the threshold
got status 0 from a second submission, or from a colleague. Nothing short of the log closes that: any entry can add a contact or raise a threshold, and the state has no
past that the leader did not seal. The first fix also doubted every entry beyond the client's head, which gave a clerk who raced another a false status 4. That rule is gone.

**Cost.** The client reads the log. A limit on that reading gave [a false alarm](second-clerk-gets-status-4.md) on a large registry.

**Test.** `TestLeaderThatDropsANeededSignatureGivesNoSuccess`, whose first form dropped a signature that was not needed, and `TestSavedChangeIsJudgedByTheContactsBeforeIt`.
Both fail on the code before the first fix. The case "earlier, hiding the threshold", `TestLeaderThatAltersTheLogClearsNoCopy`, `TestClerkWhoRacesAnotherIsToldSaved`
and `TestContactThatARecoverySetAsideClearsNoCopy` fail on the first fix.
