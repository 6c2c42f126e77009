# With two replicas down and far mirrors, a third of all updates took over 2 s

**Found by** a model acting as tester of the changes to rounds.

**How it showed.** Witnesses and mirrors were 250 ms away, and two followers of five were down. The median update took 1.85 s and the slowest 2.4 s. With 0.11.0 they took 1.07 s and 1.34 s.

**Cause.** Since [the votes wait for a spare copy](stress-q88-lost-round-stops-writes.md), a round has had five trips in place of three: two of them upload it to a mirror.

**Fix.** While the votes wait, the entries follow their checkpoint and documents after 20 ms, without waiting for the replies. If the mirror refuses them, they go again in their turn. The votes still wait for a stored copy, and mirrors are unchanged.

**Test.** `TestEntriesThatTheVotesWaitForTakeOneTrip`.

**Cost.** Four trips are left: the median is 1.5 s, and the slowest of two runs took 1.94 s and 2.00 s on a busy machine. A round whose documents need over 20 ms to be stored still takes five, and sends up to 1 MiB twice.
