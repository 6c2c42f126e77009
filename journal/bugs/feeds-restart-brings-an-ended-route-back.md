# A follower that crashed in an outage rewrote its feeds at an older checkpoint

**Found by** a model acting as tester of routes, feeds and exports.

**How it showed.** A route's removal was saved and written to `vrp.json`. The replicas went down, and the follower was killed and started again. The route came back, in the files and in answers.

**Cause.** The mirrors show a round late, which a starting follower accepts. It stored its own checkpoint only every 30 s, and wrote every feed at a start without a look at what was there.

**Fix.** It stores each checkpoint's note, in `shown`, before any reader sees it. After a start it serves nothing earlier, and takes that note as an offer, so it gets there from its own log or the mirrors' with no replica.
Its directory can also be old or empty while the feeds are not, so the feeds' own checkpoint is a floor for them too. A checkpoint that is cosigned a minute after the start lifts that floor, since the files must then be another registry's.

Refusing to serve while the witnesses are out of reach would also keep a stale upstream out, but reads must go on in such an outage.

**Test.** `TestAKilledFollowerComesBackNoEarlierThanItHadServed` and `TestNoRestartTakesTheFilesBack`.

**Cost.** One small synced write for each round, and one more file in the directory. A follower that has lost the last entries, and finds no copy of them, now waits.

**What remains.** With a lost directory, or a disk too full for `shown`, lookups can still go back as far as the witnesses allow, or without limit if those do not answer.
