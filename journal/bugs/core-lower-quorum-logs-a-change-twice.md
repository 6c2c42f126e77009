# After an upkeep lowered the trustees' quorum, a saved change was logged again

**Found by** a model acting as tester of the fixes to nodes. The fixer of orders had guessed it by reading.

**How it showed.** A change was saved with a contact's signature and two trustees', of a quorum of three. After an upkeep made the quorum two, the same bytes were saved again, and undid a later edit.

**Cause.** Since [an order can follow a contact's copy](../same-id.md), a submission was an order by the newest trustees, and a logged copy by those of its day.

**Fix.** A submission can follow a copy only if it names a quorum of the trustees of every epoch since its stamp. An order that was drafted before its signers became a quorum, and whose copy a contact has logged, is refused as `not-an-order` and must be drafted again.

**Test.** `TestSavedChangeIsNotLoggedAgainOnceItsSignersAreTrustees`. Its first form was committed failing: its upkeep waited for a follower in a registry of one replica.
