# `watch` gave no mark when a stolen key rewrote a contact's details

**Found by** a model acting as tester of the clients and readers.

**How it showed.** A stolen manage key ran `contact details` for another contact. The event had no mark, so `--exec` did not run. The key signed validly, so nothing else would have told the holder.
The same held for an erasure, for new evidence, and for the holder's public `e-mail`.

**Cause.** The filter had a list of what to mark, and took "a change of contacts" to be one that alters which keys count. Whatever was not on the list passed.

**Fix.** `isEveryday` lists what is harmless, and every other change is `confirm`. The filter no longer counts keys against a demand by itself: it asks `rules.LacksDemandedKeys`.
Which role a change needs is still the filter's own code, since the rules ask that of a whole state. The tests compare the two, both ways.

**Test.** `TestAChangeOfDetailsOrEvidenceOrOneThatMayWipeFactsIsToConfirm`. `TestWhateverIsForgedOrIrregularOrAltersWhatIsGuardedIsMarked` applies random changes under each version of the rules, and takes what must be marked from their verdicts and the state's difference.
`TestAnHonestHistoryIsMarkedOnlyAtItsRareChanges` counts the marks where nine changes in ten are daily work, and allows none on those.

**Cost.** A holder is also asked to confirm its own erasures, evidence, withdrawals and public fields, and the pool its new numbers.

**What remains.** The filter has no records and no list of the registrar's keys. So it misses a new `country` in an assignment whose stored status makes that a claim, a record past a limit, a purchase that no registrar approved, and an everyday change that is logged again.
To mark every assignment that names a country would mark nearly all daily work.
