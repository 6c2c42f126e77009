# An audit never read a tile that always took over 15 s

**Found by** a model, in a review of [every timeout](../timeouts.md).

**How it showed.** The source was reported unread, on every run.

**Cause.** The second, patient try had a fixed limit on each whole reply.

**Fix.** A patient source is hasty in its turn. If a reply began and was cut off, and no source had what was sought, all are asked again with twice the limit, up to 4 min. To wait while bytes arrive would let one liar hold a fenced registry. A source that begins no reply earns no more time. One that trickles now costs up to 8 min where nobody has what is sought. A source that overran stays listed as unread, so nothing is given up on its account.

**Test.** `TestTileThatAlwaysTakesLongIsReadThoughALiarTrickles` in `internal/provenlog`. The known issue's test asks a bare client of tiles, which keeps its 15 s.

The watch had the same limit. It reads mirrors side by side, so it now goes on while bytes arrive: `TestWatchReadsATileThatKeepsArriving` in `client/watch`.
