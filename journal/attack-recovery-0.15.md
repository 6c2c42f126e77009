# Attacking the five steps, and the end of the old ways

A model that had written neither part used both on the real programs, beside those of 0.14.0.

## Found

Both faults left a registry fenced, if it was upgraded while a record waited for signatures. The manual said that such a record is finished as it is.

| Fault | Cause | Fix |
|---|---|---|
| A record with no mirrors could get no more signatures, and those who had signed it could sign no other. | The trustees' check refused every such draft. | It refuses one that drops the mirrors. Only drafting refuses to go on without any. Such an epoch takes no writes. |
| `operator upkeep --newest-rules` called its own directory another change. | The newest rules had changed under it. | It finishes that upkeep, and says that the newest rules need another. A finished directory is still refused. |

An upkeep also said that writes had resumed when the epoch that it opened takes none. It now names the next upkeep.

## Tried, with nothing lost

| What | How |
|---|---|
| Upgrades under load | 14 registries of 0.14.0: rules 6, the old kind, no mirrors, both of those, and none of them. The nodes were upgraded one at a time in several orders, or all at once, with a round open for want of witnesses or of mirrors, or with none. An upkeep or a recovery followed. Every acknowledged change and document was read back. Only the founding was patched, to name the old rules or kind. |
| Directories of 0.14.0 | Resumed with the fence drafted, the record drafted, signed once, signed by all, and offered to too few witnesses |
| Kills | Ten recoveries, killed at random until they finished, with the ruling left out of a third of the runs. Six more under `--wait` and `--deliver`, with three waiting `trustee check`s and the fence signed by hand. |
| The tried ruling | Its file deleted before the fence, its file damaged, and a ruling tried after the draft: each is refused. After a signature it can only warn, and the next recovery asks for it. |

The old and new steps were compared line by line. No check was dropped, and the one change of order is the one that [its entry](five-steps.md) names.

Lying mirrors' statements of erasures were only reasoned about. One counts only with a quorum of the trustees' signatures, and its document must be in the head. A mirror that stalls costs one timeout.

## Downloading documents again

`bench incident --prepared` on `generate --attack stolen-keys --changes 500000 --seed 5`, alternately, on a busy machine:

| | 0.14.0 | Now |
|---|---|---|
| Writes stopped, s | 7.9, 7.5, 7.9, 8.0 | 10.6, 7.8, 8.0, 7.7 |
| The operator's MB; after the fence | 30.4; 3.6 | 32.4; 5.0 |
| A trustee's MB; after the fence | 26.7; 1.2 | 26.7; 1.2 |

The run of 10.6 s was slower in every step from the trustees' check on, and did not recur. The extra bytes come in the first audit, and after writes have resumed. Trying a ruling downloads none.
So the cut stays. It was not timed with large scans, or at full size.

## The tests that were changed

No limit, seed or workload of a fault test was loosened. The fault runs that wrote in an epoch of the old kind cannot be set up any more.
One scene of theirs still has a meaning, a recovery with a round of that kind open among liars, and only the simulation and the recovery's own tests now play it.
Two tests of adopting rules had allowed for there being only one version that takes writes, and no longer do.
