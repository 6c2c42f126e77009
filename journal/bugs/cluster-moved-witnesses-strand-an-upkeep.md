# An upkeep that named witnesses' new URLs fenced the epoch, and was then refused

**Found by** a model acting as tester of the fixes to the cluster.

**How it showed.** Three of four witnesses had left their URLs. Every run of the upkeep then asked for the old witnesses, although all were running. No release had this.

**Cause.** [An upkeep had been made to wait](ops-upkeep-after-restore-drops-the-pause.md) until the leader has heard what is held. The leader asked only at the old URLs.

**Fix.** It also asks each witness at the URL that the signed record has for its key, and counts each key once.

**Tests.** `TestWitnessesAreHeardWhereTheUpkeepMovesThem` in `internal/replica/holds`.

**Cost.** None.
