# An upload in parts started over at each leader

**Found by** a model acting as tester of the fixes to nodes.

**How it showed.** The mirrors were 250 ms away, behind a limit of 32 KiB on bodies. One document of 4 MB stopped all writes for 88 s. By reading, an upload that outlasts a leader's longest turn would never have ended, nor would one of over 30 s in `recover`.

**Cause.** A leader that lacks a quorum resigns, and the next sent every part again. `recover` did not count parts as progress.

**Fix.** A mirror answers each part with the bytes that it holds, and the sender goes on from there. Each part counts as progress, up to 57 MiB between one gain in entries or verdicts and the next, so a mirror that keeps nothing cannot hold a recovery for ever. No release has the earlier form of this call.

**Cost.** The same case still stops writes for 54 s, in one run. Its 128 parts take a round trip each, which is 32 s, and each leader first finds the limit again. Sending several parts at once would shorten that, and was not tried: the mirror would have to keep parts that come out of order.

**Test.** `TestALeaderResumesThePartsOfItsPredecessor` and `TestPartsCountAsProgressButNotForEver`.
