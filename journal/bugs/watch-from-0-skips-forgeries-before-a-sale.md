# `watch --from 0` left out a forgery on imported numbers that were sold afterwards

**Found by** a model acting as tester of the clients.

**How it showed.** An intruder allocated part of a holder's imported block from the pool, a recovery set that aside, and the holder then sold that part. A watch of the whole log did not print the forgery.

**Cause.** The watch followed numbers that the holder no longer has only from the transfer that named them.

**Fix.** If its first reading brings numbers that it did not follow, it reads those entries again with them. Such a watch takes twice as long to catch up.

**Test.** `TestAWatchWithNoListSeesAForgeryOnNumbersThatWereSoldAfterIt`.
