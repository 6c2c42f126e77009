# Mirrors waited for ever for retired ones that they had already heard out

**Found by** a model acting as tester of the fixes to documents. In 0.11.0? No: the fix of ops-new-mirrors-drop-data-a-thief-erased caused it.

**How it showed.** New mirrors were complete, and the old ones destroyed. Two were later down in turn, and each missed an erased document. With every node up again, both stayed incomplete.

**Cause.** Any catch-up made a node `filling` for its whole log. Two such mirrors could not vouch for an old document that is nowhere, and the retired ones never answer.

**Fix.** The file `filling` says from which entry on. A node still vouches for the entries before that.

**Tests.** `TestMirrorsThatCatchUpTogetherDoNotWaitForRetiredOnesAgain`.

**Cost.** The file has a stamp. An empty or damaged one counts from entry 0.
