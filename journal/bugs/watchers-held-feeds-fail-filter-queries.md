# A follower that was behind its own feeds called itself healthy, and dropped every query for a filter

**Found by** a model acting as tester of the fixes to the watch, the follower and WHOIS.

**How it showed.** The replicas stopped just after a save, and the follower was started on an empty directory with its old feeds. It reached the mirrors' checkpoint, one round earlier. `/healthz` gave 200, and `!g` got no reply.

**Cause.** The feeds' checkpoint held back the files and the index, and nothing else knew of it.

**Fix.** The follower answers nothing while its feeds are ahead, and meanwhile puts the last checkpoint together from the cosigners.

**Test.** `TestAFollowerWithALostDirectoryAnswersNoEarlierThanItsFeeds`.

**Cost.** If the cosigners are out of reach too, it gives 503 until they are back or the feeds are removed. Another registry's feeds delay its start by a minute.
