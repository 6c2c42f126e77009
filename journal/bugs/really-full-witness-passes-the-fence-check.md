# A cosigner on a full disk still passed `/healthz`, and the check before a fence

**Found by** a model acting as tester of the core, on a tmpfs. Earlier testers had left the restart and the mirror as leads, which the model that fixed them reproduced in the same way.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With 12 witnesses offline and 4 full, an upkeep fenced and got 24 answers. | A witness writes checkpoints in place, so no write had failed. Only the fence needs a new file. | The check before a fence asks for `/status?probe`, which tries a new file. A failed write of the order is remembered too. | `TestDiskThatFilledWithNoWriteFailingIsNotCountedOnForAFence` |
| After a restart, a full witness or mirror said that it was well. | The failure was remembered only in memory. | A store starts as if a write had failed. | `TestRestartDoesNotMakeAFullDiskLookWell` |
| A mirror with 200 KiB free stayed behind a round of 1.2 MB, and passed `/healthz` 100 times of 100. | The probe has 64 KiB. | After an upload fails, `/healthz` needs room for twice its length, or a cosignature since. | `TestMirrorWithRoomForItsProbeAndNotForTheRoundIsUnwell` |

The probe is no longer synced. A disk says that it is full at the write or the close, and a sync would slow every start on a slow disk.

**Cost.** A cosigner that starts with under 64 KiB free cosigns nothing until it has that. Before, it went on until it had to store a new term.

**What it does not cover.** A running witness that still cosigns in place passes `/healthz`, which is true. Witnesses up to 0.6.0 ignore `probe`.
