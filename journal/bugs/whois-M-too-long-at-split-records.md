# WHOIS had no list of a range whose edge many large split records crossed

**Found by** a model acting as tester of the clients.

**How it showed.** With 28 nested records of 27 KB, each split, `-M` and `-m` gave an error, whatever the limit.

**Cause.** [An earlier fix](whois-hides-pieces-of-a-split-record.md) asked one query for each such record, and each proof had all of them.

**Fix.** The proofs of the range's two ends already have those records whole, so the pieces are taken from there. No release had written wording 4.

**Test.** `TestManyLargeSplitRecordsAcrossAnEdgeLeaveRoomForAnAnswer`.
