# A recovery brought an AS set back, or left one incomplete, and told nobody

**Found by** a model acting as tester of routes, feeds and exports.

**How it showed.** A thief sold the addresses that held a set's page, which ended the set. The recovery restored it, and neither the findings nor the holder's notice named it.

**Cause.** The audit compared only the records that fallen changes had touched, line by line. A page's record has no lines, and the AS number's record was not touched.

**Fix.** Under version 7 a set has no page at an address. The audit compares each touched set member by member, and a notice proves the set.
For a state of version 6, the audit looks at the pages of every set. It lists those that a fallen change had ended, and every set that lacks a page.
If the missing pages fell, the notice drafts the whole replacement. Its reader checks that each added member is on a page which the holder signed.
A fallen set change of either version is drafted again in the form of version 7, with its pages.

**Test.** `TestARecoveryListsASetWhosePageAThiefHadEnded`, `TestARecoveryListsTheMembersThatItWithdrawsAndRestores`, `TestANoticeCompletesASetWhosePageFell` and `TestANoticeDraftsAFallenSetChangeWithItsPages`.
The first keeps the scene of the find's script under version 6. Under version 7 the script cannot be set up, since the theft no longer ends the set. These tests were not run on the old code.
A second model found the first less strict than the script: it had no ruling, and read neither the findings nor the restored members. `TestARulingListsASetWhosePageAStolenKeyHadSold` now has all of those, and is as strict.

**Cost.** A notice with such evidence has the new format 6, which `verify` of 0.11.0 refuses. An audit reads the record or the heads of every AS number.

**What was left.** An adoption of version 7 between the theft and the recovery, [since fixed](adoption-hides-what-fell-of-pages.md).

**Wrong guesses.** At first a list of version 6 was drafted only if its pages had fallen too. When only the AS number falls they stand, and the notice then offered just the edit that the list had replaced. The writer now finds those pages in the log.

**Checked** before 0.14.0, by a model that wrote neither fix nor test. `TestARulingListsASetWhosePageAStolenKeyHadSold` is as strict as the script. It fails once the findings leave out restored sets.
