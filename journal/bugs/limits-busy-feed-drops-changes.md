# A busy follower's feed lacked its holder's changes

**Found by** a model tester of release 0.17.0, as `limits-busy-feed-drops-changes`.

**How it showed.** 300 members read their feeds at once. 232 feeds had status 200 and lacked a change, and warned of more changes than a page shows, which was untrue.

**Cause.** A search of the log also ends after 300 ms. The feed took one search for its page, and any unsearched rest for an overflow.

**Fix.** The feed searches on until it has one entry more than a page, or is a week back, or at the founding. After 20 s it answers 503. It warns only of an entry that it found and left out.

**Test.** `TestASearchThatEndsEarlyIsNotTakenForThePage` and `TestAPageThatHasEveryChangeWarnsOfNone`.

**Cost.** In a follower's first week it cannot tell how old the earlier entries are, so a quiet holder's feed searches the whole index.
