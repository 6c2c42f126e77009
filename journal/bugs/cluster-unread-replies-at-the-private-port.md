# Unread replies at a replica's private port took its memory

**Found by** the model that [limited that port's requests](stress-q50-private-port-waits-for-ever.md), which left it open.

**How it showed.** In a test, one key made 200 calls to a route and read no reply. The replica built and held them all, and would have held 32,768.

**Cause.** Only open requests were counted, and that limit must be high, since thousands of parcels can wait for one round.

**Fix.** At each route with large replies, a key has 32 turns, or 4 where a reply can hold whole rounds. Its other calls wait before anything is built. No reply is dropped, so a slow link still catches up.

**Test.** `TestUnreadRepliesDoNotPileUpAtThePrivatePort`.

**Cost.** A dead connection holds its turns for up to 30 s.

**Left.** Each of a key's 32,768 waiting calls still takes a goroutine and its headers.
