# A blank over an earlier hole stopped every watch from 0

**Found by** a model acting as tester, as `rewind-blank-over-an-old-hole-stops-watches`. A fix caused it: the first [rewind](../rewinds.md), 50a96b5d, which was never released.

**How it showed.** `watch --from 0` said that no mirror's entries hash to the checkpoint.

**Cause.** Of two equal ranges, `HoleFrom` gave the earlier, with its old hash.

**Fix.** The later one counts.

**Test.** `TestABlankReplacesAHoleOfTheSameEntries`.

**Cost.** Earlier releases' watches still fail there, and must be upgraded.

That fix and its test are in 13c1e102, which was reverted too.
