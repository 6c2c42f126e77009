# Two records whose heads have one size and different roots stick the registry

**Found by** a model acting as tester of the fixes to recovery and upkeep.

**How it showed.** The cosigners split between two such records, and each side cosigned its own opening. No recovery could go on from either, and the refusal asked for more witnesses online.

**Cause.** A cosigner that has cosigned an opening moves only to the same head or a longer one, since that opening may have saved a round. See [the bug that this rule ended](rival-recovery-drops-what-an-upkeep-saved.md).

**Fix.** Open. The refusal quotes the cosigners' reason. Two ways were weighed, and neither was built. A tie broken by the root lets cosigners leave an opening that saved a change, with only the check before the fence in the way, which liars can pass. Signed statuses could prove that an opening had no quorum, but they need a new message, and with a near-even split the tolerated liars could have completed either quorum.

**Test.** `TestKnownIssueTwoOpeningsOnHeadsOfOneSizeStickTheCosigners`, which is expected to fail.
