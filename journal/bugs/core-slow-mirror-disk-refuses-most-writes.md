# With a slow disk in the quorum, the leader refused half of all changes

**Found by** a model acting as tester of the core.

**How it showed.** Rounds took 2.8 s and all succeeded, yet 66 of 114 changes were refused.

**Cause.** The leader went by the quicker of its last two waits. These differ with what the mirror must write: 0.7, 1.4, 2.8 or 3.5 s.

**Fix.** It refuses after twice the second longest of its last eight slow waits. A quick new round clears them, and a quick refresh does not.
Keeping only the pace of refreshes apart was tried first, and failed: new rounds alternate between 1.4 and 3.5 s.

**Test.** `internal/replica/lead/testdata/slow.txt`.
