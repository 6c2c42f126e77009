# An excepted set of version 6 lost its pages

**Found by** a model acting as tester of the fixes to rulings and audits. Release 0.12.0 has it.

**How it showed.** Under version 6 an excepted large set lost its pages, with no caution and no draft.

**Cause.** Only lists that fell were looked at, and there a list stands without its pages.

**Fix.** Such a list is read from the log. A page counts if its address and hash are the list's, and its change merges nothing else.

**Test.** `TestAnExceptedSetChangeOfVersion6StandsWithItsPages`, seen failing.

**Cost.** If pages of version 6 fall, an audit reads each excepted entry once more.
