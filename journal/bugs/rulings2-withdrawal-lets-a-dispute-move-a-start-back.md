# After a withdrawal, a dispute moved a postponed start back

**Found by** a model acting as tester (`rulings2-withdrawal-lets-a-dispute-move-a-start-back`).

**How it showed.** The trustees postponed a start by hand. After the `{}` that `recover` asked for, the same dispute moved it back, and an honest sale was undone.

**Cause.** Only the note of the tried ruling knew of the postponement, and `{}` wiped it.

**Caused by a fix?** In part: 93cea305 put the postponement in that note, and asked for the withdrawal.

**Fix.** The note keeps each key's start apart from the rulings, whatever the file is called, until a recovery is certified.

**Test.** `TestAWithdrawalLetsNoDisputeMoveAStartBack` and `TestARecoveryCertifiesJustWhatPeopleDecided`. The script can no longer set up, since it needs a refusal that asks for `{}`. The first test has its scene.
