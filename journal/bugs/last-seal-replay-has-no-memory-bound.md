# The replay without the ruling ran out of memory

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A ruling voided 20,000 sales, back and forth, over 20,000 scattered holdings. With 4 GiB, `audit` aborted and wrote no findings. `recover` aborted every time.

**Cause.** [An earlier fix](ops-second-replay-undoes-a-rulings-relief.md) bounded that replay by time alone. The skips of a chunk are all held until it is judged. And a replay stopped only between chunks, so it was abandoned and went on growing.

**Fix.** Every stage now asks a `stage.Brake` before each change that goes to the rules, so a cancelled replay stops there, and is waited for. The replay without the ruling also has an allowance: changes that give more than 16 ranges may give 4,194,304 in all. Past that it counts as out of time. An audit writes its findings before it compares the last seal.

A first version left out the quick path for transfers, which went on reading holdings for 46 s after the stop. The plan was to keep only the state's root. But the search for revived forgeries shares this replay, and needs its verdicts. That search's second try [is gone](ops-revival-replay-blocks-recovery.md).

**Cost.** The replay without the ruling no longer uses workers, which know of no allowance. Few wide changes now suffice to make it give up, where an intruder used to need its whole time.

**Test.** `TestWideChangesStopAReplayAtItsAllowance` and `TestACancelledReplayStopsWithinAChunk` in `internal/replay`.
