# The checks of the promises for 0.19.0

A model that wrote none of the product ran [the recorder](../recorder/README.md) with 5 replicas and 3 mirrors, and then read the last fixes as a tester.
The machine had 32 cores and was shared, at a load of about 20 to 210. These are all the runs. None was repeated to make it pass.

## What is promised

| Promise | Source | Checked by |
|---|---|---|
| A change is saved only after 25 of 40 witnesses and 2 of 3 mirrors cosign. It survives any crash, and any recovery unless it is proven unauthorized. | The brief, P1 | Every run. **A test by hand broke it:** see below. |
| Every read has a checkpoint and a proof. No client goes back, or sees two states. | The brief, P2 | Every run |
| Every change has its holder's signature. A recovered state is the replay of just the witnessed, authorized changes, and unrelated ones stand. | The brief, P3 | Each robbery and recovery, against the recorder's own replay |
| Without a quorum, writes and recoveries are refused, and reads go on and show their age. | The brief, P4 | `no-witnesses`, `no-mirrors`, `three-down`, and the random runs |
| No number has two holders. | The brief, P5 | Every run, with racing sales |
| Writes take under 2 s while witnesses are down, slow or lying, or a site is lost. | The brief | `bad-witnesses`, `site` |
| Outcomes, Watching, Following, Routes and Progress | [The manual](../docs/promises.md) | Every run, as far as its faults reach |
| A trustee signs only after a yes. A sitting leaves a base, and a check starts from the right one. | The manual | `sitting`, `mailbox-upkeep`, `mailbox-robbery`, `sat-robbery`, `sat-recovery` |
| Nodes upgrade one at a time from 0.14.0. | The changelog | Runs d and k |
| Backups, exports, the monitor, erasures and notices are true. | The manual | The runs with `-staff` |
| New: WHOIS lists the most specific routes, or what `-L`, `-l` or `-x` asks for. | The changelog, [the flags](../docs/reading.md#whois) | From run b on |
| New: `record create` replaces nothing without `--replace`. | The changelog | Runs e and j |
| The brief's scale and its hour, witnesses' storage, held-back orders, a limping leader, distance, the page, offline trustees, imports, `--take-back`, alerts, and wrong clocks | | No |

## What had outdated the recorder

| Documented change | The recorder before | Now |
|---|---|---|
| Without `-L`, WHOIS lists only the most specific routes. | It demanded every covering route, and failed. | It demands every origin of the longest prefix in force, and no other. Beside each such query it sends one with `-L`, which must give all as before, or with `-l` or `-x`. |
| The wording is 14. | | A node of this release may give no older one. An earlier release's answer is held to the old rule. |
| `verify` can exit 3 for an older wording. | It would have failed a true answer. | Only for an earlier release's answer, and that release must then verify it. |
| `record create` refuses to replace values. | It took the refusals for outcomes, so it tested less, in silence. | It mostly gives `--replace`. A success without it, over a record, is a violation. |

The rule for WHOIS came from the changelog and the manual's table of flags, and its code was not read. The manual itself does not say what a query with no flag lists.
Six doctored records are new: a plain answer with all routes, one with only the wider, `-L` with only the most specific, `-l` and `-x` with all, and an old wording.

## The runs

Each is `recorder/run -reads 60 -updates 30` and the flags below, but for g (200 and 60). `OLD14` and `OLD18` hold those releases' programs.

| Run | Programs | Witnesses | Flags | Operations | Violations | Doctored records caught |
|---|---|---|---|---|---|---|
| a | 0a9b8a93, with the old recorder | 7 | `-tls -staff -faults hangups,hold,sitting,mailbox-upkeep,sat-robbery` | 11,056 | **12** | |
| b | 0a9b8a93 | 40 | `-faults bad-witnesses,sitting,mailbox-upkeep,no-witnesses,storm,mailbox-robbery,site` | 18,605 | 0 | |
| c | 0a9b8a93 | 7 | As a, with `-doctor` | 13,126 | 0 | All 119 |
| d | 0a9b8a93 | 40 | `-from OLD14 -faults upgrade,sitting,mailbox-robbery,hangups,three-down` | 17,546 | 0 | |
| e | 0a9b8a93 | 7 | `-staff -clerks -nginx -faults site,restore,workers-recovery,disputed-recovery,recovery,recovery,checked-recovery,delivered-recovery` | 13,833 | 0 | |
| f | 0a9b8a93 | 40 | `-seed 1901 -duration 7m -staff -erasure`: 35 episodes | 115,923 | 0 | |
| g | 0a9b8a93 | 7 | `-guest -fill 9000 -followers 0` | 30,142 | 0 | All 80 |
| h | d9b19426 | 40 | `-staff -tls -doctor -faults bad-witnesses,hangups,hold,sitting,mailbox-upkeep,disk-storm,sat-robbery,all-old-mid-round,no-mirrors` | 17,242 | 0 | All 118 |
| i | d9b19426 | 7 | `-power -faults power,crowd,power-recovery,rot,power-upkeep,all-old-mid-round,checked-recovery,delivered-recovery` | 14,234 | 0 | |
| j | d9b19426 | 16 | `-seed 1902 -duration 5m -clerks -wild -nginx`: 29 episodes | 99,520 | 0 | |
| k | 75445eb6 | 40 | `-staff -from OLD18 -faults upgrade,bad-witnesses,sitting,mailbox-upkeep,storm,mailbox-robbery,site,sat-recovery` | 22,541 | 0 | |
| l | 688d9d84 | 40 | `-staff -faults disk-storm,sitting,mailbox-upkeep,disk-storm,sat-robbery,disputed-recovery,restore` | 14,749 | 0 | |

Run a's violations were the outdated `wrong-routes`. Each of the four that it printed had the /25's routes, and lacked the /24's.

The recorder does not judge the statuses of the staff's audits, so those of run f were read by hand. That gave the second bug below.

## Two bugs

Both are in 0.18.0 too.

**[A restart hid a damaged tail](bugs/record-restart-hides-a-damaged-tail.md), and a recovery then cut saved updates.** One bit had flipped at the last mirror with the latest rounds, in an early entry that another mirror had.
Once it had restarted, `recover` said that the later entries were in no source, and the cut that it offered kept 20 of 51 saved records. They lay intact in a file that nothing read.
It showed in every try, and not with a copy of the disk from before the restart. On 688d9d84 the same script keeps all 51, and three mirrors that are each damaged elsewhere heal one another.

**An audit that an epoch's opening overtakes blames the witnesses.** It exits 2 with `only 0 witnesses answered`, though all are up, since each "claims an epoch whose record nobody showed". One also dropped its saved progress.
Later audits are right. With three audits in a loop beside recoveries, it showed within eight openings in 4 of 4 tries. Of 98 audits between recoveries, none was refused. It was open when this was written.

## The fixes that bound memory

They are [of parcels](bugs/listed-parcels-swell-a-replicas-memory.md), [of junk](bugs/listed-big-junk-stops-a-limited-audit.md) and [of packs](bugs/disk-replica-buffers-a-whole-pack-again.md). None was broken. Each try used the real programs.

| Try | Result |
|---|---|
| The three bugs' own scripts | Right. The parcels took a replica from 50 to 176 MiB, and four backups from 78 to 86. |
| Eight lists of short, empty and large documents, between two good changes, at each of five replicas | The same refusal at each, and the neighbours were saved |
| Two of five replicas stopped for 345 s, which is past the five minutes for a reply, under writes | All of over 5,000 requests were saved, and the others' memory stayed level. The two then made a quorum with a third. |
| A chunk of 96 MB, which is huge only under a limit, and 140,000 entries of 1.2 kB in three chunks. Audits with no limit, 1 GiB and 512 MiB: of mirrors, of directories, with `--scan`, and with each copy damaged elsewhere. | The same roots and verdicts in all nine of each. `recover` and `verify --log` passed under 512 MiB, and the ten honest records stood. |
| 8,000 entries of 65,501 bytes at three mirrors, under 512 MiB, eight times | Each gave its verdict. The process peaked at 470 to 484 MiB from nodes, but **559 to 705** from directories. |

So a container of 512 MiB would probably kill that last audit. The manual asks for 2 GiB more in a flood, so no promise is broken.

Not tried: a reply that is really left unread for five minutes, one key's 320 MiB of unanswered parcels, and workers under a small limit.

## A second reading of changed tests

| Test | As strict? | How that was judged |
|---|---|---|
| `FuzzReadParcel` | **It was not. Now it is.** | Once any change ended in a short document, every shorter result passed. A parser that then dropped a whole batch passed its seed. Now only the documents after a short one may be missing, and with them put back the bytes must be the same. That parser fails. |
| `TestSenderOfAChangeThatARecoverySetAsideIsToldSo` | On its answers, yes. **On time, no.** | It fails if the client passes withheld verdicts, or emptied ones. But a replica may now take 15 s over a resent change, where it had 2. That bound was not put back, since it can fail by chance. Instead the first reply must now be firm, and a refusal must be final, which takes no leader. A slow first reply still passes. |
| The client's stand-ins and early leaving | Yes, and stricter by a retry that is gone | The timers and checks are the same. Five fail if a write is late only after 2.95 s, and two if a read waits 3 s. They passed 20 runs of 20. |
| The users of `failure` | Yes | By reading. A refusing pipe stands for a closed port, so the system's own refusal is no longer met there. |
| `TestCallThatHangsOnAnOldRoundIsAbandonedWhenNeeded` | Yes | By reading: the witness still acts before its reply hangs, and the 4 s stand. |
| `TestAStoppedProcessWithTheMemorysLockHoldsNoEventBack` | Yes, but for the length of two calls that must succeed | By reading. Its checks are unchanged. |
| The five restored checks | Stricter than just before | By reading, and each passes. |
| The waits that got an end, the handle's refusal, the browser's stand-ins | Yes | By reading. No check is gone. |
| The fault drills | Yes | By reading. Only the keys' source and the messages changed, and no verdict reads the stall meter. |
