# A leader whose links alone were thin kept the lead, and stopped all writes

**Found by** a model acting as tester of the fixes to consensus, and by one of the core as `core-slow-uplink-leader-never-hands-over`.

**How it showed.** With only the leader's links at 3 Mbit/s, one 4 MB document stopped all writes for 12 s, and for 33 s at 1 Mbit/s. Release 0.4.0
elected another leader.

**Cause.** Since the fix of [replica-large-round-topples-leader](replica-large-round-topples-leader.md), an entry's bytes counted as heartbeats
without limit.

**Fix.** A follower that has waited 500 ms for an entry samples its links to the other followers. If it and those that are eight times as quick make a
majority, it stops counting the bytes. On real processes at 3 and 1 Mbit/s, no other write was then refused or took over 1 s. The large change itself
stays unknown if it was sent to the thin replica, which must still pass it on.

A plain time limit, even one that doubles, would topple leaders again where all links are thin. The leader cannot hand over by itself, since its
messages wait behind the entry. The samples cost bandwidth for 500 ms each time the wait doubles. A leader that is less than eight times slower stays.

**Test.** `TestLeaderWhoseLinksAloneAreThinLosesTheLead`, and against too eager a rule `TestLinksThatAreAllThinAreNoReasonToLeaveALeader`, in
`internal/replica/consensus`.
