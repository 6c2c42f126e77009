# With about 550 cosignatures on a checkpoint, no trustee could say that it was ready

**Found by** a model acting as tester of the trustees' mailbox (`board-many-witnesses-keep-trustees-from-ready`).

**How it showed.** Each trustee finished its check and warned that its letter was too large. The board showed all as `checking`, and the fence was never asked.

**Cause.** A reply carried the whole cosigned note, only to show how far its check had come.

**Fix.** Of a note of over 48 KiB, a reply keeps the one cosignature that gives its time. That is the trustee's own word, which it could always have faked. It does not count as proof that others lag, or one hostile trustee could make all the rest seem stale in a registry that has stopped. Each trustee measures its colleagues against its own note as well.

**Tests.** `TestEveryRecoveryThatPassesItsTrialCanFinish`, with 1,000 witnesses, and `TestOnlyAFreshReadyForThisProposalCounts`.

**Cost.** With such a roster, the commander and `incident status` do not see that a trustee lags. The trustees, who decide when to ask, do.
