# A killed follower left unfinished feeds for good

**Found by** a model acting as tester of the clients, by reading. The model that fixed it reproduced it.

**How it showed.** Each kill during a write left a `.tmp-*` file in `--feeds`, as large as the feed so far. No later run removed it.

**Cause.** Only a node's own directories were swept.

**Fix.** A temporary file's name now has a checksum of the name that it will take. As it starts, the writer of each feed removes those of its own file, also at the end of a link.

**Rejected.** Sweeping every `.tmp-*`. The directory is the operator's, and other programs may be writing there.

**Test.** `TestARestartRemovesTheFeedsThatAKillLeftUnfinished`, seen failing.

**Cost.** What earlier releases left stays, as does that of a `--zone` which is no longer given.
