# What a base holds

## Problem

A trustee with an empty laptop replays the whole log: 65 GB at 600 million changes, or nine hours at 15 Mbit/s. A check should start from a point that a quorum has checked.
A state alone gives the right state root from there, and the wrong quarantine root and verdict index. A saved replay has enough, but differs between machines, so three trustees could not sign one.
[The format](../docs/spec/bases.md) is what was left after going through a replay's result field by field.

| A result has | In a base | Why |
|---|---|---|
| State | Its pairs | A snapshot's blocks depend on how the trie was built. |
| Verdicts, with their changes | Carry | Claims, the verdict index and the check of new keys read the changes. Root causes follow from the links. |
| Repairs | Carry, chosen again exactly | The stages choose them by a filter with a random key. |
| Irregular changes | Carry, since the last recovery | The trustees have decided on earlier ones. |
| Orders on records; a holder's own choice of country | Carry, of any age | A later order or transfer can make one irregular. |
| Claims on assignments | Only the false ones | They are judged for good, and an honest log may have millions. |
| Expiries, swelling | No | They go by clocks, and by where a replay began. |
| Marks of proven forgeries | No | See "What failed". |
| Changes to review, overwritten edits | Only a count of the first | They are warnings for the operator, and grow with the log. |
| Gaps | No | The records give them. A base is refused if the replay lacked any other entry. |
| Erasures | No | The state has their marks. |
| Bad signatures | No | A result remembers its base, and knows them only from there on. |
| Put-contact, `inapplicable`, ranges of keys | Nothing more | They are in the state, the verdicts and the repairs. |

## Which base a size has

A base takes in only the records that begin among its entries or reach them, and names its version of the rules only if some verdict depends on that.
So an upkeep, or a recovery from a later attack, leaves its digest alone. The operator can then make again, years later, the very base that a record lists.
The other way, naming the newest epoch, would have needed a replay under each old chain.

A base leaves closed an epoch whose head is its size. A sitting's base just before an idle registry's recovery is then the same before and after it.

The tables pause only between chunks, and open an epoch as soon as they reach it. Cutting the scan at any size would have touched the queue, the seals' check and the second replay.
Instead the tables pause at the chunk before, and the rest is added to that state's trie, beside the replay.

## Counts

A member must be able to prove that N entries are all that name it. An intruder can name holders that do not exist, or will later.

| Option | Outcome |
|---|---|
| A row for every id that is named | Not built. A flood of ids would fill every replay's memory. |
| Count only for holders that exist | Wrong. A change can name a holder before its enrolment, so counts from a base would differ from those from entry 0. |
| Count only entries with no verdict | Adds up, but a member needs all verdicts to tell which of its entries count. |
| **Count those as the replay goes, and add the ledger's when a base is made** | Chosen. The carry also keeps the holders of a false import chunk, for which the ledger has no change. |

Most changes reach the counter with the number of a word in their segment's dictionary, and cost one addition. The rest have their holders noted by the scan.

## Measurements

`generate --attack stolen-keys --changes 12000000 --records 4000000 --holders 30000`, on 8 cores of a shared machine, by a program that calls `replay` directly.

| | CPU seconds | Wall |
|---|---|---|
| A replay without counts, three runs in turn | 43.8, 45.3, 44.0 | 8.3, 8.5, 8.3 |
| With them | 43.9, 45.0, 43.6 | 8.7, 8.7, 8.0 |
| Making one base on the way, besides; one run | 21.7 | 3.2 |
| Of which writing and hashing the state's pieces | 1.2 | 0.2 |
| Loading it, which takes 1.5 GiB | 4.4 | 0.8 |

A profile gives the counts 0.8% of a replay. The count takes 1.0 MB. The carry takes 1.4 kB before the attack, and 1.6 MB with its 5,316 verdicts. The replay from the base gave the same roots as that from entry 0.

| The state, bytes a record | Plain | Zstandard: fastest | default | better | best |
|---|---|---|---|---|---|
| A million records | 292 | 169 | 162 | 157 | 145 |
| With each key's first bytes left out if the last had them (dbcca01f) | 279 | | 161.5 | 156 | 143 |
| Four million, from every seventh piece | 274 | 157 | | | 134 |

Leaving those out gained 1% at most, and took a pass on one core, so f0b3a842 took it back. The best level takes 27 CPU seconds for a million records, and the fastest 2.
Columns for texts, stamps and holders were not tried. The state is a tenth of what a trustee downloads, and they would tie the format to that of each value.

## Naming a false base

At 22 CPU seconds each, the 71 bases of the target cost the operator's first audit about four minutes, by arithmetic. A recovery therefore compares only the one in use, and a directory notes what it has made.
A vouched digest that differs from the replay's is called false even if no source has its description. Otherwise its signers could show that to trustees alone.

## What failed

- The carry first marked the voided changes that were proven forgeries. Two of the first eight random histories then gave another base after their recovery than during it: a change that a stretch voids gets that mark only if the replay has the certified verdicts.
- The first plan was to forget every bad signature after a base, so that none before it could be taken as checked. Each later replay would then have checked the whole stretch again.
- The replay without a ruling starts at a chunk's edge, so that all machines [count alike](counted-allowance.md). On a small registry no base lies before that edge. It may now start at a base inside the chunk, and so give up a little sooner or later than the operator's. If it gives up, the trustee is asked more, and never less.
- The audit first waited one second for the mirrors' vouches, and the poll two for a mirror that hangs. One such mirror would have hidden the others' answers.

`TestAReplayFromEveryBaseAgreesWithOneFromEntryZero` passed once with `-histories 1800`: 600 histories, and 4,613 bases, of which 874 were a recovery's head.
