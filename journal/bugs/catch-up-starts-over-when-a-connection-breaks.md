# A catch-up never ended on a link that broke once in every chunk

**Found by** a model acting as tester of the nodes, as a lead. The model that fixed it reproduced it in the test below.

**How it showed.** With one reply in a hundred cut short, every try at 200 tiles failed.

**Cause.** A catch-up keeps each whole chunk that it has proven. But one broken reply ended the read, and with it went up to 255 good tiles.

**Fix.** A catch-up or repair asks again for such a tile, for as long as other tiles of that read come. It asks the other peers beside it, so a liar gains nothing by that.

**Test.** `TestCatchUpKeepsItsTilesOnALinkThatBreaksNowAndThen`.
