# After a short outage, a distant follower does not serve again while the peak lasts

**Found by** a model tester of release 0.17.0, as `limits-far-follower-never-serves-again`. It is **open**.

**How it shows.** A follower is 300 ms from its upstreams on 20 Mbit/s, of which the peak takes 4. Its link fails for 10 s. From 30 to 60 s later it answered 0 of 30 lookups, with its link mostly idle.

One run on 0.18.0 answered 18 of 30, which the script takes for a pass. That was no fix: the code is the same, and the next three runs answered 0 of 30, about 1.9 s behind.

**Cause.** `askFeed` cancels the feed's call 400 ms after any newer checkpoint is known, even while true bytes arrive. The follower then reads tiles, in several round trips, and is left with a gap that is too large for 400 ms again. It resumes serving only after a step of under 1 s.

**Fix.** None yet. Let the feed go on while it delivers, and scale the grace by the round trip. `tilesLimit` discards a read in the same way.

**Test.** `TestKnownIssueAFarFollowerDropsAFeedThatFillsItsLink`.
