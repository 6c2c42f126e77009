# An upkeep that took the epochs' records past 32 MiB stopped writes for good

**Found by** a model acting as tester of the core (`core-upkeep-past-32-mib-stops-writes-for-good`).

**How it showed.** The upkeep fenced, no cosigner could read the chain with its record, and no recovery had room. With 1,000 witnesses that takes about 60 epochs.

**Cause.** Only a recovery measured its record, and that by a lower bound.

**Fix.** Both put the largest record that could follow through the nodes' parser before the fence. An upkeep must also leave room for three recoveries, each with a ruling of 1 MiB. Both warn once the trust file is half full. See [the trial before the fence](../preflight.md).

**Tests.** `TestUpkeepsLeaveRoomForRecoveriesAndWarnLongBefore`, in `internal/incident/preflight`, and `TestAnUpkeepThatWouldLeaveNoRoomForARecoveryFencesNothing`, in `internal/incident/upkeep`.

**What remains.** The chain is still one file of 32 MiB, so a registry's epochs are finite. To lift that, every node, client and certificate must read records one by one.
