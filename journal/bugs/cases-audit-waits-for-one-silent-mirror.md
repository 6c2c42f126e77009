# One silent mirror holds up an audit, and the end of a recovery, for 15 s

**Found by** a model tester of release 0.17.0, as `cases-audit-waits-for-one-silent-mirror`. It is **open**.

**How it shows.** An audit asks the mirrors to prove that they still hold its own copy. If the first never replies, an audit of 0.4 s takes 15.5, though two others stand ready.

**Cause.** `keptSearch.unproven` asks one node at a time, and waits out its timeout.

**Fix.** None yet. Ask the next node too after about a second, and take the first right proof.

**Test.** `TestKnownIssueOneSilentMirrorHoldsUpTheSearchForWhatIsOnlyKept`.
