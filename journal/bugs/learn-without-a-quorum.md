# An old recovery could pass for the latest

**Found by** a model reading the code behind the reports of unread sources.

**How it showed.** With too few witnesses in reach, `certificate get` gave the newest certificate that it knew of as that of the
latest recovery.

**Cause.** `cosigners.Learn` returned the chain that it had, whether or not a quorum had replied.

**Fix.** It says so. `certificate get` then needs `--epoch`. Audits and recoveries go on, since they settle nothing without a
quorum's answers in that epoch.

**Test.** `TestAChainThatNoQuorumConfirmsIsNotCalledTheNewest`.
