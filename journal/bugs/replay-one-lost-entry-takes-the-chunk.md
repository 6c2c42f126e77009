# One lost entry turned off the mending of its whole chunk

**Found by** a model acting as tester of the replay.

**How it showed.** Two copies had each lost a sector of the dictionary, and both had lost one entry. The audit found 55,040
entries in no source, and offered to give them up.

**Cause.** The mender gave all or nothing. The search that followed mixes decoded entries, where each lost word is a dispute in
every tile. The mender also knew nothing of holes, so a chunk with an entry given up could never be mended.

**Fix.** `stored.Rescue` keeps every tile that a mender proves, around the holes, and the stitcher takes those like any copy's. It
is not one more source of the pool, since that would change the ranking of every search. It runs only for a chunk that is whole
nowhere, and reads each copy up to three times. The tile with the lost entry is still called undecided when lost words make too
many mixtures in it, and a receipt for that entry is not mixed with the mended words.

**Test.** `TestOnlyTilesThatNoCopyHoldsAreMissing`.
