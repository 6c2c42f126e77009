# A large set change that was ruled genuine still fell, with its pages

**Found by** a model acting as tester of version 7 of the rules.

**How it showed.** A holder confirmed the entry that `route as-set add` had reported for 20,000 members. The ruling excepted it, the theft took its pages, and the recovery left the set empty.

**Cause.** An exception is of one entry, and such a change is several.

**Fix.** An audit finds, among the verdicts, the pages that an excepted list lacks. A page counts only if it is the very change that the list implies, so a thief's own page is never excepted.
`rule` and `explain --rule` add them to the file. A ruling that was written by hand is refused until it has them, and a trustee's check warns of a record that lacks them.

**Cost.** One more trial of the ruling, in the step that excepts such a change.

**Test.** `TestALargeSetChangeThatIsRuledGenuineStandsWithItsPages`.

**Not done.** Adding the pages in every audit would replay twice, also while writes are stopped, and the file would no longer be the ruling that trustees sign.

**Wrong guess.** Pages of version 6 were left to the notice's draft. There is none for a stolen key's pages, so [they are added too](gavel-excepted-set-of-version-6-loses-its-pages.md).
