# A roster printed from an old trust file put retired keys back

**Found by** a model acting as tester of the operator's tools.

**How it showed.** After one upkeep retired the log key and a trustee, a second that was only to add a witness brought both back, and
said nothing.

**Cause.** A roster replaces the whole config, and did not say which epoch it was printed for. Nothing refused a retired key.

**Fix.** `trust roster` prints an `epoch` line, and upkeep and recovery refuse a roster that would undo a change made since. Refusing
every roster of an earlier epoch lost: operators keep one file, and edit it for each upkeep. `Chain.CheckNextConfig`, which upkeep,
recovery and trustees share, refuses a retired log key or trustee's key. There is no flag to allow one: a trustee who returns makes a
new key. An upkeep prints its changes.

**Test.** `TestAnUpkeepWithAWrongRosterFencesNothing`, `TestASecondRecoveryWithTheFoundingTrustFileGoesByTheNewestEpoch`.
