# What the changes of 0.20.0 cost, and what their testers found

The gains are in [the incident's tables](where-the-time-goes.md#the-full-size-before-and-after-the-dense-form) and [the manual](../docs/figures.md). A cost with no figure was not timed.

| Change | Cost |
|---|---|
| The dense form | A slow trustee's CPU rises from 465 to 733 s at full size. A mirror takes 698 s and 4.4 GB for its cache. Cosigning was not timed meanwhile. |
| Headroom only for cosigners' stacks | A small registry saves 12 to 22% fewer updates in an overload, in half the memory. |
| Transfers go one way | A mirror that sends junk can put off `withheld` by 70 s, or 10 minutes for a large round. A replica that pads a reply holds a call for half its timeout. Below 0.5 Mbit/s a follower is [slower](bugs/nodes-thin-link-is-shared-among-all-copies.md). Chunked tiles are read a kilobyte at a time. |
| Slow witnesses | A leader that has had a quorum resigns without evidence after 8 s, and not 5. An outage that begins within 180 ms of another's end can get its refusals 30 s late. |
| Followers at a start | A new one, and RDAP at a restarted one, wait in [some outages](reads-at-a-start.md). |
| Stopovers in a first audit | Up to an eighth of its time, and one state of disk. |
| Outlasting breaks | `verify --log` with several URLs waits once for one that dies: 13 to 23 s, against 1.5, in single runs. |
| Busy workers | One that answers and never gives batches is set aside after 15 s, and not 4. |
| Many witnesses | Past 100, each search for epochs takes one more round trip. Past 48, witnesses that drip can delay a first audit. |
| Rulings | After a stale copy was audited, `recover` may ask for one more `--take-back`. Its ledger has three more optional fields. |

## The testers' finds

The testers were models. Each had up to half an hour, and then mended its own finds. No further tester ran those mends.

| Tester of | Finds | Caused by a fix | Still open |
|---|---|---|---|
| Tails, rulings and bundles | A loss, and two false alarms | 1 | 1 |
| Nodes on slow links and in outages | Two stops, a failed download, a false alarm and an old answer | 3 | 2, and part of another |
| The dense form and the waits | An outdated record that a trustee signed | 1 | 0 |
| The promises, with the recorder | A mirror that never rejoined | 1, of 0.19.0 | 0 |

CI found two more that the changes had caused: a hang of `pack`, and a vaguer refusal of `export`.

## Leads

- When the shared machine was short of memory, replicas and audits stalled for up to 15 s, and other programs did not. The advice for huge pages may be the cause.
- Three tests each failed once on that machine, and no cause was found. `TestNoAttackGetsAWrongVerdict/standard` had all mirrors unread. `TestAColdCheck` was told that the head has no change at an entry that it has, so an unread entry may be blamed on the ruling. `TestASuspectSourceCannotBorrowTheAuditorsKey` was asked for no document.
- `TestSenderOfAChangeThatARecoverySetAsideIsToldSo` timed out once in 105 runs, and a member's scene under Wine failed once in nine.
- A void or a theft that is deleted by hand, and not yet taken back, returns with a repeated dispute, and is not `OVERRULED`.
- `record sync` does not read the notes of `reconcile`, nor that those of bundles or single commands.
- A backup's spare tail may hide damage from `audit --scan`. A follower whose log ends just at a cut may keep its dead tail.
- A follower that is cut off with all three mirrors, while a new epoch replaces them, may give stale filters.
- A new monitor only warns if the dense cache has a chunk that every mirror's log has lost. `densewire.download` may loop if one node serves a false file in two parts.
- A kill, a full disk and a cut were tried on the dense cache only with a fake log, but for three losses of power.
- In an epoch of the old kind, a liar's invented tree may still have the whole log read.
- A document that a voided erasure lost makes every later `recover` exit 6 while any source is away.
- The monitor holds 620 MiB of deleted files open. A waiting replica peaks at 2.1 GiB even for a small registry.
