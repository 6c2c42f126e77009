# An attack on the nodes' changes of 0.15.0

A model that wrote none of them read these changes, and tried them on the real programs. [The promises](promise-checks-0.15.md) have a file of their own.

## Found and fixed

- **A full replica lost its Raft log's reserve, and kept erased data.** On ext4, a second writer tried to fill the disk every 0.2 s. The erased document was still in `raft/wal` after 100 s. [The rewrite now swaps the two files](raft-reserve.md#the-design), and the document left in 2 s. The test is `TestAReplacementKeepsTheOldVersionsRoomAndNotItsData`. It runs on a tmpfs, so the race on ext4 was only tried by hand.
- **No test failed if a replica never told its server that it was alone.** `TestAReplicaThatStartsAloneGivesRDAPOnlyOnceAMirrorAnswers` now does.
- **The recorder believed any `before_recovery`.** It now demands that recovery.

## Tried, and sound

| What | Outcome |
|---|---|
| A loop of swapping rewrites on ext4, with 80 losses of power and 40 kills | The file was always whole, and the last confirmed version or the next. 115 times the reserve had data, and opening it cleared that. |
| Two of three replicas have full archives, and blank a round that has an erased document and a kept one. The leader then dies for good, and one of the two is killed. | With room again, writes resumed in 2 s. The allocation and the kept document came back, and the erased one did not. |
| Directories of 0.14.0, which have no reserve | Two rolling upgrades under faults were clean |
| A replica restarts with all witnesses down | RDAP answers in 3 s if mirrors are up. With nobody up it gives 503, and answers 5 s after one peer or mirror is back. P4's exceptions now say so. |
| `complete`, a suspended leader's hold, and blanking of followed rounds | Each test fails with its fix taken out |

## Left as it is

- A replica that is upgraded with its disk already full has no reserve. [The limits](../docs/limits.md#data) now say so.
- With `raft/` linked to another disk, a full replica kept an erased document in its log for as long as new entries still fitted in the archive's last block. It could store no checkpoint, and was not yet stuck. The document left once it was.
- By reading: a full replica of 0.14.0 takes an upgraded peer for sound, since that no longer says `stuck`, and may delete its log. That is a lost disk, which mirrors make good. So a registry with none must add them before it upgrades.

## The changed tests

The tests of deleting a log, of `stuck` and of salvage went with their code, which guarded only registries with no mirrors. The test of a failed catch-up now denies `Filled`, which is stricter than denying `Complete`.

The accepted limits' tests each assert the refusal and then the right answer. Two show less than their scenes did. The busy worker now never answers, so it is a hung one. The test of peer lists no longer waits for the witnesses after the recovery.

## The two arguments that no fix exists

**Erased data at mirrors** holds. Until a ruling, a thief's erasure and a member's are the same bytes, and only the mirrors can give the document back.

**Old peer lists** holds against an intruder, who can erase every trace of a replacement. It does not show that nothing helps where the operators only forgot a flag. Asking them then was weighed and declined, since an intruder could stop the recovered replicas by it.
