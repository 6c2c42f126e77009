# A test copied an intruder's log while its chunk was being sealed

**Found by** CI, where `TestGivingUpAKeysRemovalRevivesNoForgeryUnseen` failed once: a recovery that should have lacked a tile completed.

**Cause.** The test fills a chunk, copies the intruder's open archive, and blanks a tile in the copy's segment. The log moves a whole chunk from its tail to a segment in the background. If the copy came first, it had the tail too, and the recovery rightly read the tile from there. The product was right, and the test's setup raced.

**Fix.** `Intruder.Seal` seals whole chunks before it returns, so its directory is at rest for every test that copies or damages it.

**Test.** With a pause of 20 s put before the background sealing, the test failed in the same words, and passes after the fix. The other packages were run with such a pause too, in search of the same race.
