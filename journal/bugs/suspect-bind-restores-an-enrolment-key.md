# `holder bind` restored an enrolment's key that `contact replace` had removed

**Found by** a model acting as tester of the project's own list of suspected bugs.

**How it showed.** With honest replicas, the key was bound again, and sold the block.

**Cause.** The check listed the operations that name a contact. It lacked enrolments, and a replacement removes keys without naming them.

**Fix.** The list is gone. The check [goes by the proven tombstone](suspect-q57-bind-restores-a-removed-key.md), however the key was removed.

**Test.** `TestNoHistoryHidesARemovedKeyFromABinding/replaced`.

**Cost.** A new kind of query, which a replica of 0.11.0 refuses. So `holder bind` needs one upgraded replica. It no longer reads histories.
