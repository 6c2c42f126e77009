# A route with every needed key got status 4 when it was sent again with one more

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** The holder had once demanded two keys, and now demanded one.

**Cause.** The [client](reader-stripped-copy-gets-a-clean-receipt.md) went by the highest demand that was ever logged. No release had this bug.

**Fix.** A lower demand counts if it surely took effect: it is the only field written, has the keys, and has seen every write that could supersede it.

**Test.** `TestACopyIsJudgedByALowerDemandOnlyIfThatTookEffect`.

**Cost.** The client's scan also keeps the changes that remove a party's fields.

**Later.** An order counts too, on the same terms, if it was drafted in the epoch that saved it, under version 4 of the rules or later (`TestNoCopyIsJudgedByADemandThatAnOrderHasLowered`).
After a lowering that may have failed, the client still asks for the higher number.

**Open.** A model tester showed that this is so for any lowering that also writes another field: the resent route exits 4
(`TestKnownIssueACopyIsJudgedByADemandThatWasLoweredBesideAnotherField`). The client cannot tell from the holder's steps alone that such a change passed.
