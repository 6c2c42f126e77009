# A `watch --once` that showed nothing cut its client off from a follower with an alarm

**Found by** a model acting as tester of the fixes to the watch, the follower and WHOIS.

**How it showed.** A follower stayed before a forgery that concerned another holder. A member's routine `watch --once` printed no event. Its lookups at the follower were then refused until the recovery, which left it only the intruder's replicas.

**Cause.** `--once` remembered its last checkpoint even if it had shown nothing from it.

**Fix.** That part of [the earlier fix](reader-lookup-goes-back-behind-the-watch.md) is undone. As in a running watch, only a checkpoint with an event is remembered.

**Test.** `TestAWatchThatShowsNothingShutsOutNoServerThatTrails`.

**Cost.** A lookup may be answered from before a printed position, though not from before an event.
