# On a slow link, a large document could be neither fetched nor sent

**Found by** a model acting as tester of the client.

**How it showed.** At 500 kB a second, `document get` failed after 3 s, and `document add` started again until its timeout.

**Cause.** Each try had the same fixed limit.

**Fix.** A late read [stays open](client-two-liars-use-up-a-call.md). A write gets twice the time to upload after each timeout.
The reads that start beside a late one share the link with it, so a transfer can take a few times as long as it would alone.
Counting only silence against a replica would avoid that, and would let a liar that trickles hold the call.

**Test.** `TestReplyThatTakesLongerThanATurnStillCounts`, `TestWriteThatTakesLongerThanATurnIsSaved`.
