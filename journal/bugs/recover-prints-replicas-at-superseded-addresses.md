# `recover` started replicas at an address that an upkeep had replaced

**Found by** a model acting as tester of the fixes to recovery and upkeep.

**How it showed.** With a trust file from before the upkeep, the printed commands and `public.trust` had the old address.

**Cause.** Only the last record was asked which addresses outlast it.

**Fix.** Every record after the trust file's newest is asked. An upkeep that is given an older trust file had [the same gap](upkeep-keeps-superseded-addresses.md).

**Test.** `TestNewReplicasAreNotSentToAnAddressThatALearntEpochReplaced`.
