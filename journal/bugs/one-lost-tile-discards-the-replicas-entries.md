# One tile that the replicas lack discards the saved entries that they serve

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** A lying mirror hides the tile of a saved sale. With the log key it also gets a later round witnessed, and hides a tile of that. `recover` asks the live replica, which serves the sale, keeps nothing, and offers to give the sale up.

**Cause.** `fillFrom` (`internal/audit/open_round.go`) keeps one unbroken run up to the head's end, or nothing: `tail.Of` fails at any later hole.

**Still open.** No fix was tried. One to try: keep the run up to the first hole, and further runs in folders of their own. Until then, give a replica as a `--source` before signing a ruling.

**Test.** The script `one-lost-tile-discards-the-replicas-entries` in `internal/e2e/known/testdata`, an expected failure.
