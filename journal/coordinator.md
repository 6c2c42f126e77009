# What is left on the coordinator

## A question for many machines

On one machine of 32 cores, twelve workers of two cores recover 60 million changes in 7.3 to 7.6 s, ten times as fast as two cores. All cores are busy but for 1.7 s, and the coordinator takes 11 s of about 200 s of processor time.
So that machine cannot show what binds when 256 cores feed a coordinator of 8 through a real network.

**With 600 million changes on 32 workers of 8 cores, which of the coordinator's steps take the 19 to 22 s, and can they fit in 14?** The candidates are its intake, the holdings, the effects that every shard follows, the final records, their hashing, and the delivery.
Fewer machines would not answer that, since the scan would hide the coordinator. So it takes 32 workers, a coordinator, and a small machine for the mirrors.

## The answer

**They do not fit, and the coordinator is not the largest part.** Its cores are half idle until the last records come. The time goes to the shards, and to waiting for the slowest machine.

The machines were virtual, of the Zen 4 generation, where those of [the earlier runs](shuffle.md) were Zen 5. Their traffic crosses tunnels that use their own cores. At any time a few lost a quarter to a half of their cores to other tenants, and the coordinator up to a third.
The method is that of [the steps below](#repeating-the-run-on-separate-machines), on `generate --changes 600000000 --old-kind --rules 4`. Five workers' machines also ran the new replicas. It took 117 core-hours.

| Seconds to the first update, in turn | 0.7.0 | 0d08c4b3 |
|---|---|---|
| Each segment on two workers | 25.4, 25.2, 24.7 | 19.3, 19.9, 20.8 |
| The same, with one worker killed after 5 s | 25.7 | 22.9 |
| Each segment on one worker | 27.0 | 23.2 |
| On two, under a ruling that reaches back half the log | Not run | 38.7 |

None had a wrong verdict. So it takes 0.79 of the time. The lost worker cost 3 s, against 0.5 s in 0.7.0, where it may have hidden behind a slow one. It had been given a third shard just before.

| When each step ended, in one run each | Before | After |
|---|---|---|
| Workers begin | 2.0 | 1.5 |
| The last span is scanned, and the holdings follow within 0.5 s | 13.3 | 10.5 |
| Half of the shards are done | 15.0 | 13.3 |
| The last shard is done | 19.4 | 15.7 |
| Its records have come | 20.6 | 15.9 |
| The state is built | 23.2 | 17.4 |
| The record is signed | 24.2 | 17.9 |
| The epoch is open | 25.7 | 18.5 |
| The first update | 26.4 | 19.4 |

The first of those had each segment on one worker, and the second on two. A worker took 65 s of processor time: 37 for the scan, and 8.6 for each of its two shards, of which 3 went to effects.
The coordinator took 67: 14 for the holdings, 10 for the state, 8 to pack it for the replicas, and 4 to write the registrar's actions for review.

## What each change gains

Runs of one build differ by up to 2 s, so each gain is read from its own step in the timelines, of one or two runs.

| Change | Its step before | After |
|---|---|---|
| Workers are not sent the witnesses' dates, which only the holdings read | 1.4 and 1.7 s from the head to the first scan | 1.3 and 1.4 |
| No forecast of downloads, which proved every chunk's hash first | 1.3 and 1.4 | 0.5 and 0.6 |
| A shard delivers its records once it is through, and not once all are | 1.0 and 1.3 s after the last shard | 0.1 to 0.4 |
| The replicas get a hint, which may now come from a worker's disk | 2.5 s to build, and the delivery ends 2.1 s later | 1.7 s, and nothing is left to deliver. The replicas' machines are slower as workers meanwhile. |
| The actions to review are described and encoded on all cores | 2.3 to 3.0 s from the root to the open epoch | 1.0 to 1.8 |
| Four cores share a span, a late span goes to its other owner at once, a worker whose shards trail scans less, and a lagging shard is started again early. The last rule and the second came together, and none was timed alone. | The last shard ends at 17.5 to 19.4 s | 14.4 to 16.3, of which 0.8 is the earlier start |

**More shards gain nothing.** With 96 it took 20.8 and 18.5 s, in turn with 19.9 and 19.4 for 64. With 128 it took as long as with 96. Each is shorter, but follows all the effects again, on cores that the scan needs.

One run on the way reported a difference. It was given an eighth of a copy as a directory of the coordinator's, for the sake of its state file. All 5.5 million documents that it lacked then counted as restored, and the planted one was not among the 100,000 that are listed.

## Wrong guesses, and what is left

- **That hashing the state was the serial part to remove.** It takes 1.3 s of the 1.7 s build. Workers could hash intervals after a second shuffle, but the coordinator must still receive and store every byte. That might gain a second, and was not built.
- **That a transfer could go only to the shards that need it.** A shard has its records by a hash, and must know the holder of any address at which one may be created next. So it needs every transfer. The two shards of one worker could share a copy, which would save 5% of its processor time and none of a shard's own 8.6 s.
- **That the holdings bind.** They took up to 200 spans a second when there was a backlog, and the scan gives 70 to 100.

The workers' own 65 s on about seven cores come to over 9 s. With 1.5 s before and 3.5 s after, these machines would need 14 s if none were slow. To go below that, shards must own ranges of addresses, and be able to move from a slow machine with their state.

## Many records

With an import, twelve workers were only 5.4 times as fast as two cores. We had guessed that the coordinator's build was to blame. A timeline of every span showed a chain in which one step ran at a time.
One worker had the whole import in its first span, which took 2 s where others took 0.4, and was scanned a second time for being late. The holdings then took 1.4 s. By then the scan was over, and a third of the cores ran the shards for 2.3 s.
Under a ruling, each of the two later replays also waited 0.4 to 0.6 s for its tables, and then 1 s for one core to divide the state among the shards.

These are seconds of `cadastre recover`, in turn, on four workers of two cores with 12 million changes, 1.2 million records and 30,000 holders. The machine was shared, with a load of 15 to 45.

| Change | Before | After |
|---|---|---|
| Each chunk of a segment that is half as large again as the median is a span by itself, and may take eight times as long (1cafcd91) | 6.0, 5.5, 6.4 | 3.7, 4.5, 4.8 |
| With an import, a shard for each core (f158d5b3) | 3.7, 4.5, 4.8 | 3.1, 3.7, 3.7 |
| Under a ruling that reaches back 90%: the scan starts before the tables are loaded, the second replay's are loaded beside the first, and the state is divided on all cores, once for both (1f7206d9). These three were not timed apart. | 7.3, 10.6, 9.4 | 7.2, 8.4, 8.7 |
| A worker's two scanners share their decoded keys (da91b872) | 2.9, 3.1, 3.1, 2.9 | 3.6, 2.9, 2.9, 3.2: none shown. It is kept for workers of more cores, where it was not timed. |

Sizes come from the workers' disks, so empty workers get no short spans. Short spans at the start of every log were not tried: each sums every key's term again.

What is left is serial but short: the start, the holdings of the import and of its holders' first keys, the last records, the build, and the new replicas' loading. A ruling pays for the last records and the build three times.
To save those, shards would have to fork on their workers, which was not built. The 600 million changes have neither an import nor a ruling, so none of this helps them.

## Repeating the run on separate machines

`bench recover` runs on the coordinator, with the witnesses and mirrors, which take 43 ports from `--listen` up. You start the workers and the new replicas.

1. Write [the history in parts](#a-history-in-parts), the last on the coordinator. Give each worker a replica's and a mirror's copy, with
   [every Nth segment](../docs/audit.md#workers). One worker needs all five replicas' copies.
2. Make the workers', replicas', auditor's and new log keys, and a certificate with `cadastre-drill certs`. Set `SSL_CERT_FILE` everywhere.
3. On each worker, empty the page cache and start `cadastre worker`.
4. Run the command below. It writes `D/run/trust`, and waits.
5. Copy that file to five machines, and start a replica on each, on an empty directory, with `--await-seed`. Stop them after the run.

```sh
cadastre-drill bench recover --dir D --no-disks --listen c.example:9000 --certs certs --log-key log.key \
  --replica https://r1.example:8100 --deliver $R1@r1.example:8101 ... \
  -- --auditor-key auditor.key --worker $W1@w1.example:7000 ...
```

To run the mirrors elsewhere too, give `--mirror URL` three times. Mirror 1 takes `D/run/trust`, `D/run/keys/mirror-1.key`, and a fresh copy of `D/copies/mirror0` with `D/witnesses/mirror0` as its `cosigner/`.

### A history in parts

Several machines can each write a part of a large history. They exchange only summaries of a few megabytes.

```sh
cadastre-drill generate --dir D --changes 600000000 --part 7/32   # on machine 7 of 32
# copy every machine's D/parts/*.part into D/parts on all of them
cadastre-drill generate --dir D --join                            # on every machine
```

Every machine then has the same trust file, witnesses and `expected.json`, and its own part of each copy. Give a recovery both a replica's and a mirror's copy from each
machine, since the replicas' are damaged. Only the last part has `expected.state`, so run `bench recover` there.
`rewrite`, `no-good-copy`, `every-chunk-damaged` and the attacks in the last three rows of [their table](../docs/drill.md#measuring) cannot be written in parts.
