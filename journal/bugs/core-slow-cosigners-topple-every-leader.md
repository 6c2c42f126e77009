# If the quorum took over 5 s, every leader resigned in its second round

**Found by** a model acting as tester of the core.

**How it showed.** With a needed witness taking 6 s, 23 of 25 changes were refused, and there were 6 elections in 50 s.

**Cause.** A leader learns the pace from two waits, and only its first had a long turn.

**Fix.** A turn lasts at least twice the last wait. Refusals still go by two waits, since one long wait may have been an outage.

**Test.** `internal/replica/lead/testdata/slow.txt`.
