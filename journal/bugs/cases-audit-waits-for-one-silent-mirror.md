# One silent mirror holds up an audit, and the end of a recovery, for 15 s

**Found by** a model tester of release 0.17.0, as `cases-audit-waits-for-one-silent-mirror`.

**How it shows.** An audit asks the mirrors to prove that they still hold its own copy. If the first never replies, an audit of 0.4 s takes 15.5, though two others stand ready.

**Cause.** `keptSearch.unproven` asks one node at a time, and waits out its timeout.

**Fix.** The next node is asked too after 2.5 s, and the first right proof counts. So it is for the chunks that the own copy has no room for.

**Test.** `TestOneSilentMirrorDoesNotHoldUpTheSearchForWhatIsOnlyKept` and `TestOneSilentMirrorDoesNotHoldUpTheAnswersForWhatThereIsNoRoomFor`.
