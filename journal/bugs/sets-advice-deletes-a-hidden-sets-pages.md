# A refusal told the holder to delete the pages of a list that a thief had hidden

**Found by** a model acting as tester of the fixes to the `as-set` commands. Commit 4d3bc031 caused it, and no release has it.

**How it showed.** A thief hid a paged list and filled the holder's addresses. A large `add` advised deleting each unlisted page. The recovery brought the list back without them.

**Cause.** An unlisted page is needless only once a replacement is saved, and the advice did not wait for one.

**Fix.** The advice is gone. Every replacement, also a short one, removes its set's abandoned pages after it is saved, and the refusal says so.

**Test.** `TestOnlyAReplacementFreesTheAddressesOfUnlistedPages`, seen failing.
