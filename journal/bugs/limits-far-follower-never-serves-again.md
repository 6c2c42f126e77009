# After a short outage, a distant follower does not serve again while the peak lasts

**Found by** a model tester of release 0.17.0, as `limits-far-follower-never-serves-again`.

**How it showed.** A follower is 300 ms from its upstreams on 20 Mbit/s, of which the peak takes 4. Its link fails for 10 s. From 30 to 60 s later it answered 0 of 30 lookups, with its link mostly idle.

One run on 0.18.0 answered 18 of 30, which the script takes for a pass. That was no fix: the code is the same, and the next three runs answered 0 of 30, about 1.9 s behind.

**Cause.** `askFeed` cancelled the feed's call 400 ms after any newer checkpoint was known, even while true bytes arrived. The follower then read tiles, in several round trips, and was left with a gap that was too large for 400 ms again.
`tilesLimit` discarded a read after 2 s in the same way. The group's test found a third cause: a reply that did arrive whole was dropped if any upstream had shown a later checkpoint meanwhile, as one always has on a far link.

**Fix.** The feed's call is never cut short. If it is late, tiles are read beside it, and stopped if they only take its share of the link. Its checkpoint need only be as new as the one that was known when it was asked for.
A gap of over 8,192 entries goes by tiles at once, of which each is kept. See [One way](../one-way.md).

**Test.** `TestAFarFollowerKeepsAFeedThatFillsItsLink`, `TestAFarFollowerCatchesUp`, `TestAFeedThatTrailsIsNotFollowed`.
