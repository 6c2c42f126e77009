# A watch that only reads forward

## The problem

The `watch` of 0.7.0 had 3,550 lines, and over 40 entries in [bugs](bugs/README.md). It tried to say whether each change was valid, from one holder's part of the state. For that it
[read the log backwards](watch-past.md), asked replicas for histories that prove no completeness, and put off judgements that it had no time for. So what it printed depended on who answered in time,
and each fix added a state to be carried in the position. One bug had [no fix](bugs/postdated-sale-escapes-its-withdrawal.md) short of reading the whole log for every sale.

The judgement bought little. A stolen key signs validly, so the main threat passed it in any case. An invalid change is the monitor's alarm.

## The design

Three parts. The feed supplies proven entries and verdicts. The filter is a plain value with no I/O, which looks at an entry and then passes it. The position is that value, written down.
The filter errs on one side only: numbers widen, anything that could take a power away does, and a power is added only if the rules are sure to add it. Every sale is put to the member.

Two tests hold it to that. One stops a watch at random events, also among a recovery's, and compares with an unbroken run. The other runs filters through the reference model's histories, from the start and from true states in between,
and compares their keys, thresholds and numbers with those of the rules at the end of every epoch.

## Options

| Option | Outcome |
|---|---|
| Have the state commit to each holder's changes | Not built. The intruder writes the seal, so the proof of completeness would verify without the theft. |
| A file of keys and ranges that the member edits, and the watch never does | Not built. A removed key would go on counting, and bought numbers go unwatched, until someone edits it. The position can be that file. |
| Thresholds only rise, and a dropped key never counts again | The first plan. A floor for each key and threshold is as safe, and lets a member lower a threshold or take a key back without a restart. |
| One floor for the whole holder | Simpler, but of two contact changes that are drafted side by side, the second would not count. Strangers' keys do share one floor, so forgeries cannot grow the position. |
| Read from the start for a position without keys, as 0.7.0 did | Exact, but it is the whole log for whoever types an index. The watch believes the list instead, and shows it. A key that the list dates from later counts once its addition is read. At first that had to be signed after the index too, so a watch from the very entry that gave a holder its key flagged everything. |
| Treat the pool like any holder | It would flag nearly every entry of the log. Its allocated numbers are left out. A replayed allocation is still marked `confirm`. |
| Stop showing a buyer's changes as `foreign` | Not taken. A replayed sale looks like a true one, so that would excuse the thief. They have their own `reason`, and `--drop` ends them. |

## What the model's histories found

The first filter failed in 18 of 40 histories, each time by counting a key that the rules refused.

| Cause | Fix |
|---|---|
| An order met the trustees' quorum only with a key that had been ruled stolen | Such keys do not count |
| An order lost to a later order on the contact's details, or was signed before the epoch in which orders got their rank | Both raise the floor |
| An enrolment was dated ahead of the log | It counts only if it is current, and its own managers signed |
| A binding for several holders failed for another holder's sake | None. That is how imported holders get their keys, and the trustees did sign it. It is a stated limit. |

Then 3 of 600 failed in another way: a purchase from before the first run was a forgery, and a ruling made it valid. It has no verdict any more, so nothing tells the watch. That is a stated limit too, and `--relist` mends it.
The test excepts these two, and keeps 40 histories.

## What an independent trial found

It used the real programs, and compared the tests with those of 0.7.0.

| Fault | Fix |
|---|---|
| A first run during an intrusion believes the intruder's state. A key that was planted with no entry, or a block that was taken by none that names the holder, has no verdict for the watch to undo. So the key counted for ever, and the block went unwatched. | The recovery has `relist` if it judges any entry from before the lists were believed. That also covers the purchase that a ruling makes valid. Asking the registry unbidden, as 0.7.0 did, would make the output depend on when it ran. A proof of the holder at the record's state root would not, but no node serves old state. |
| After a recovery undid a forged threshold or revocation, the holder's own changes were `foreign`, with no hint. | Any undone change of contacts sets `relist`. To put the old values back, the position would need their history. |
| A cut or a hole dropped the whole list of sales, so the pool's watch accused every buyer. | Each sale keeps its entry. |
| A key in a position of 0.7.0 outlasted the branch that added it. | It is dated at the position. |
| 40 wide changes had the watch fetch 2,000 causes, one at a time. 500 could have taken 32,000. | Other holders' changes share 200. |
| `--once` passed with a position beyond the log. | It fails. |

With 198,990 forged changes, three running watches of an unaffected holder with 200 scattered ranges each read 1.1 MB from the fence to the recovery's event (`rchar`, with their polling). The cost grows with the number of ranges.

## What was lost

The package went from 3,550 lines to about 2,950. The judging, about 2,250 lines, went. The plan had 300 in its place, but the filter, the fetching of proven verdicts, many holders and old positions took far more.

`dead` and `not_held` are gone. A withdrawn sale looks like any sale, and the pool is asked to confirm every allocation. A run that catches up across a recovery prints a change as it was logged, and again as `REVISED`.
A seller's changes from before a purchase are not printed.

A buyer's changes are `foreign` until the seller drops the numbers, and that is loud. A watch of 200 holders over a generated history of 2 million changes printed 52,414 changes of their own, and 176,443 on numbers that they had sold.
No other change was `foreign`. So `--exec` is given only the transfers among those.

## Telling members

`--exec` runs a program for each flagged event. A queue of undelivered events was not needed: the position is stored only past events that the program has taken, so the log is the queue.
The price is that a failing program holds up later events. The watch warns each time.
