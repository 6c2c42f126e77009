# A witness that changed its key gave none of its earlier history

**Found by** a model acting as tester of the witnesses and mirrors.

**How it showed.** After an upkeep rotated its key, `/retained` was empty for earlier epochs, although the checkpoints were on its disk.

**Cause.** The store signed a retained checkpoint only if its present key had a role in that checkpoint's epoch.

**Fix.** It signs with its present name and key, and the stored time. Those who ask accepted that already.

**Test.** `TestAWitnessWithANewKeyStillGivesItsEarlierCheckpoints` in `internal/witness`.
