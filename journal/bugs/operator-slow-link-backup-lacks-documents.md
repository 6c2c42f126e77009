# A backup by URL lacked the documents that did not fit into 30 seconds

**Found by** a model acting as tester of the operator's tools.

**How it showed.** Over 8 Mbit/s, a backup of 50 MB of evidence lacked a third of it, and exited 0. A node that refilled over such a link fetched the same first part again and again.

**Cause.** A pack is one reply, which servers and clients cut after a fixed time. The `Finder` dropped a source on any error, and each search began at the first key, found or not.

**Fix.** A server limits each 256 KiB of a stream, and not the whole. The `Finder` starts at the first key that is not found, and asks for the rest of a reply that was cut after at least 16 KiB, which also serves
with nodes of 0.4.0. It splits the range where the reply stopped: asking again from the first missing key would never get past a document that the node lacks.
One large document that took over 8 s counted as a stall, so its bytes count as they arrive, up to one document's worth. A liar that is the last source can use that to hold a search for about two minutes.
A backup fails if its source could not be read, and exits with status 4 if it lacks documents or verdicts.

**Test.** `TestRepliesThatAreCutShortStillBringEveryDocument`, `TestASecondSearchDoesNotFetchWhatTheFirstFound`, `TestASourceThatBreaksOffAtOnceIsNotAskedForEachDocument`,
`TestALargeDocumentOnASlowLinkIsNoStallButAFloodIs`, `TestAStreamOutlastsItsServersLimitForAReply`, `TestABackupWhoseSourceBreaksOffIsNotPublished`, `TestABackupThatLacksADocumentIsKeptAndDoesNotExitWithZero`.

**Checked** before 0.14.0, by a model that had no part in the fix. The script is outdated: no request for documents is now signed for its relay's URL. The tests above had the parts, and none a whole backup.
`TestABackupHasEveryDocumentThoughTheyOutlastAReply` now compares 200 documents, after a server's time for a reply is up, and over replies that are cut. Each case fails without its half of the fix. It waits for no real 30 s.
