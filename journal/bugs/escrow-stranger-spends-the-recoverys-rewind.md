# A stranger used up each of a recovery's rewinds

**Found by** a model acting as tester of the mirrors.

**How it showed.** After each `/rewind`, a stranger posted the true entries of the dead branch's last tile. The mirror cut off that tile, forgot the rewind, and refused the recovery's upload.

**Cause.** Any proven package that ended past the rewind's size could cut the log, and any cut ended the rewind.

**Fix.** A package cuts only if it starts where the log is known to agree with its checkpoint: at the rewind's size, or after packages that matched. So whoever sends it, the cut is the one that the log key asked for.

**The same elsewhere.** An empty upload, or votes, for the mirror's own checkpoint ended the rewind too. Now only a cosignature beyond the rewind's size does.

**Tests.** `TestStrangerCannotSpendARewind` in `internal/mirror`.

**Cost.** None.

**Not taken.** Keeping the rewind after a cut. Each of the stranger's cuts would still leave a copy in `branches/`, up to its limit.
