# After a trustee was replaced, an order that was never logged was called saved

**Found by** a model acting as tester of recent fixes to the core.

**How it showed.** A contact logged its own copy of a drafted order, and undid it. An upkeep replaced one of the order's signers. `change submit` then called the
order saved, at the contact's index, with status 0. An order that had been saved came back at the contact's index too. After a plain recovery the API
also said `saved` for an order that was never logged, though the command exited 4.

**Cause.** The replica, `checkSigners` and `FindLogged` each asked whether the newest epoch's trustees had signed. The replica also skipped its check once the context had ended.

**Fix.** All three ask `signers.AddsOrder`, which counts every epoch of the change's context. The replica then searches for the trustees' copy, also among
the entries that a recovery set aside, and refuses if there is none. After a recovery that refusal is final.

The tester's sketch was to mark such a submission as an order for the leader's search too. That was not done. A change that a contact and former trustees
signed is logged as the contact's, so that search would never find it, and evidence could be logged again and again. Admission still goes by the present trustees.

**Test.** `TestOrderKeepsItsOutcomeWhenItsTrusteeIsReplaced`, `TestOrderKeepsItsOutcomeAfterARecovery`, `TestContactsCopyIsNotTakenForAnOrderWhoseTrusteeWasReplaced`.
