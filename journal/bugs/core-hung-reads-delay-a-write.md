# A replica whose disk reads hung answered writes late

**Found by** a model acting as tester of the core, as a lead.

**How it showed.** Replies took 11 to 13 s, and 10 s is promised.

**Cause.** The limit was only a context, which a read from the disk does not heed.

**Fix.** The server decides and proves in a goroutine, and replies `unknown` at the limit. The changes count against their address until that work ends. It costs a goroutine and a timer for each request.

**Test.** `TestWriteIsUnknownInTimeThoughTheDiskHangs` in `internal/server`.
