# After a leader's restart, a key that a colleague removed unseen was added again

**Found by** a model acting as tester of the fixes to signing.

**How it showed.** As [member-own-change-hides-a-conflict](member-own-change-hides-a-conflict.md), with a restart of the leader between the two drafts. The add-contact was saved.

**Cause.** Only the leader's memory, `rules.Overlooked`, knew that a write had passed over another.

**Fix.** Under [version 7](../rules-7.md#2-overlooked-writes), such a write names no signer, so the state itself says that it vouches for nothing.

**Test.** `TestANewLeaderKnowsOfAnOverlookedWrite`, and `TestAWriteThatOverlookedAnotherVouchesForNothing`, which shows both versions.

**Cost.** A new version of the rules. A registry has the bug until it adopts that.
