# One thin link held a returning replica, and writes with it

**Found by** a model acting as tester of the fixes to nodes. No release had it.

**How it showed.** A replica that was 16 MB behind, and needed for a majority, took the offer of a peer on 0.5 Mbit/s. All other links were fast. Nothing was saved for 75 s.

**Cause.** [A catch-up from that peer](core-catch-up-capped-at-a-minute.md) went on while bytes came, and no other copy was asked.

**Fix.** The peer gets the usual 15 s, and then every copy is tried. Only if all fail is the peer waited for. So a replica whose own link is thin first loses at least 15 s for each copy. Asking them side by side would need a log that takes two catch-ups at once.

**Test.** `TestCatchUpLeavesASlowPeerForAnotherCopy`.
