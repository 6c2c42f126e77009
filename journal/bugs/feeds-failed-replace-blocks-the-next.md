# After one unfinished `as-set replace`, a large set could no longer be signed

**Found by** a model acting as tester of routes, feeds and exports.

**How it showed.** A replacement wrote its pages and was refused. With one member fewer, each later try failed with "more than 32768 bytes of fields".

**Cause.** That of [feeds-refused-replace-breaks-a-saved-set](feeds-refused-replace-breaks-a-saved-set.md). Version 6 moved the overwritten page aside, and two full pages do not fit a record.

**Fix.** The same: no page is written over a different one.

**Test.** `TestAnUnfinishedReplacementBlocksNoLaterOneAndIsTidied`, seen failing.
