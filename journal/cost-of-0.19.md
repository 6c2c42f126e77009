# What the fixes of 0.19.0 cost, and what their testers found

## The main job

0.17.0 (a50d3191) and 46725587 ran in turn on 32 quiet cores, three times each. The later commit has 0.18.0's gains in speed too, so this shows only that the fixes did not eat those. The last round of fixes came after it.

```sh
cadastre-drill generate --dir D --changes 10000000 --records 1000000 --holders 6000 --attack stolen-keys
cadastre-drill bench incident --dir D --link-copies --prepared --watch-limit 1s
cadastre-drill generate --dir H --changes 20000000
cadastre-drill bench recover --dir H
```

| Seconds | 0.17.0 | 46725587 |
|---|---|---|
| A prepared incident, to the first update | 28.0, 28.8, 28.5 | 23.7, 23.9, 24.1 |
| Its writes stopped | 7.2, 7.6, 7.4 | 6.1, 6.3, 6.0 |
| A cold recovery, to the first update | 4.1, 5.7, 7.5 | 3.5, 4.1, 4.1 |
| Its writes stopped | 1.0, 2.0, 1.9 | 0.8, 1.0, 1.0 |

No verdict was wrong. The host withheld cores during the later cold runs, and more from 0.17.0's. The full size, floods and the peak were not timed.

## Other costs

None of these was timed, unless it has a figure.

| Part | Cost |
|---|---|
| Rulings | A correction that drops a decision takes `--take-back`, and ends `recover --wait`. |
| Before the fence | `recover` writes the last chunk and the verdicts once more, and wants twice the seed on its disk. After a million verdicts it asked for 914 MiB, and used 650. |
| Floods | A byte for each verdict, and a few more passes over the ledger on one core. |
| Bases | A fourth trustee replays one more interval. `--drop-base` in an upkeep loses the true later bases too. |
| Outages | An audit waits up to a minute for a source that has gone. With the replicas down, `backup` waits 15 to 30 s. |
| Starting nodes | A replica gives no document, RDAP or WHOIS, and a mirror answers no signed call, until it has heard the cosigners. A follower waits for the witnesses' last round. |
| Idle traffic | Each mirror calls each replica every 5 s, and each dropped cosigner for good. The monitor reads the mirrors' metrics every 10 s, and a visible tab looks up every 30 s. |
| The private port | A small call takes 78 to 98 µs, against 73 to 75. |
| Holds and groups | One more round trip to confirm a hold, and for a term's first forwarded group. |
| Members | `record create` waits for a sync from the same memory. Commands read the memory's notes. A wrong passphrase takes three times as long. |
| Feeds | In a follower's first week, a quiet holder's feed searches the whole index, and gives 503 after 20 s. |
| Disks | A backup has its tail twice, and a node keeps each damaged tail until its chunk is sealed. |

No signed format changed. The answers' wording is 14. A custodial founding has more fields, a witness's rings have one more slot after a quiet spell, and some work files have optional keys.

## The testers' finds

Each has a file among [the bugs](bugs/README.md), under its tester's prefix, which says whether a fix caused it.

| Tester | Of | Finds | Of which a loss, or a wrong ruling certified | Caused by a fix |
|---|---|---|---|---|
| `core2`, `clients2`, `ops2` | 0.18.0 | 21 | 1 | none of this release's |
| `rewind`, `rewind2` | Two rules, both reverted | 10 | 5 | 8 |
| `rulings2` | The first round on rulings and names | 10 | 8 | 2 |
| `rulings3` | The second | 11 | 9 | 4 |
| `board2` | Floods, bases and the mailbox | 6 | 0 | 2 |
| `nodes2` | Retired keys and erasures | 6 | 0 | 2 |
| `members2` | Members' commands, imports and the page | 9 | 2 | 3 |
| `watch2` | Watches, feeds and dates | 4 | 0 | 2 |
| `record` | The whole, under faults | 2 | 1 | 0 |
| `members3` | The second round on members' commands | 6 | 1 | 4 |
| `nodes3` | Tails that are set aside | 2 | 0 | 2 |
| `rulings4` | The third round on rulings | 4 | 3 | 3 |
| `rulings5` | The fourth | 3 | 2 | 2 |
| `lead` | Earlier releases' scripts, run again | 2 | 0 | 1 |

The finds in rulings did not fall between the first two rounds. Many had been there before, and nearly all had the trustees' keys at hand, so that nobody read a screen.

The last two fixes had no tester: the question before a later start brings a void back, and `EraseAhead`.
