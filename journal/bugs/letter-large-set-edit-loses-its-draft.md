# A large edit of a set lost its draft

**Found by** a model acting as tester of the changes to notices, histories and lookups. No release has it.

**How it showed.** An addition of 7,000 members fell, and a later one of another member stood. No draft was offered.

**Cause.** The fix in f1970728 took any edit with pages to clash.

**Fix.** The pages are read, and their members compared.

**Test.** `TestALargeEditOfASetIsDraftedUnlessALaterOneNamesItsMembers`.

**Cost.** Those pages are read twice.
