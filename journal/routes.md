# Routes and reverse DNS

**Problem.** Stolen addresses do their harm when they are announced, and 0.8.0 kept nothing about that. A route must end when its prefix changes hands, with no new rule of validity.

## Where a route is stored

Only the last option was built.

| Option | Against it |
|---|---|
| A field of the holder | 32 KiB in all, and in every proof of its numbers. A sale ends nothing. |
| Lines in the holding's own record | About 1,200 routes, in every proof below it. Each sale of a part copies them. |
| An assignment named for the prefix | A sale can keep it, so stamps would have to tell whose it is, also after a purchase back. It must nest, hides the real object, and `record sync --prune` deletes it. |
| **A record of kind holding, named for the prefix** | Readers must learn that it is no object, which took wording 6 |

The rules already drop such a record at every number that moves, and only admission kept two from overlapping. So a record that is whole was signed by today's holder.
The one exception is a buyer with the log key who fills the hole with the same value, so a split record's holders are looked up too.
Since a transfer rewrites the record, the difference of two tries is all that a follower needs.

The old field `origin` was not reused. A description that 0.7.0 stored would have made every more specific announcement invalid on the day of the upgrade.

**A wrong guess.** The first form (92c5ac42) had all of a prefix's origins in one field. A holder that added one during an intrusion then signed the thief's as well, and no recovery would have withdrawn it.
Each origin now has its own field.

## AS sets

One AS number has two records, or 64 KiB, and 100,000 members take 1.3 MB. Documents are private, and old entries are not in the state. What a holder has plenty of is addresses, and a record at one address is in no other's proof.
So the members lie there, 24 KiB to a page, and the set lists the pages' hashes. That makes a change one step, and the buyer of an address can end a set but not add to it.

`as-set add` and `remove` first rewrote the whole list, so a test with a forged member found it there after the recovery. These were weighed, and the last built.

| Option | Against it |
|---|---|
| A field for each member | A record holds about 500 fields |
| Build only on a list that one's own key signed | A colleague's edit blocks the command, and a forger can put back an older list |
| A new field for each edit | A record keeps the rows of removed fields, so it would be full for good after about 1,000 edits |
| **Each edit in one of 256 fields, ordered by the log's size, until `replace` frees them** | A `replace` after 128 edits. A new edit takes a free field at random, so at most 1 time in 128 it overwrites a given edit that a forgery had hidden. |

The same fields let a holder without addresses spread a list, which took it from 8 KiB of members to 22 KiB. More would need a record that it can name, or a packed list, which a later release can add as a new kind of line.
`replace` no longer keeps pages that still fit, since a recovery would take a forged one from under the set.

Names without an AS number cannot be given out fairly with no index of them. So only an import gives them.

## Two keys

A threshold on edits needs new rules, and the state keeps only a change's first signer, so a feed cannot check one. It is therefore admission. It covers new contacts too, since one stolen key could otherwise add a second.

## What a recovery undoes

Comparing with the replicas' state would believe a suspect disk, and a second replay would cost the whole log. So the fallen changes are applied to the few records that they touch.

Under version 4 of the rules one loss remains. After a forged deletion the replicas accept only a creation, whose stamp must exceed the deletion's, so it also replaces the legitimate record in a replay.
The audit and the notice then name the record. [Version 5](merges.md) ends the loss.

The comparison runs beside the dating of causes, and a trustee's check leaves it out.

## Figures

All are from a 32-core machine at a load of 25 to 60. The first four rows are three runs of `go test ./internal/feeds -bench . -cpu 4`, with a million routes.
The rest are from real processes on loopback: one replica, 7 witnesses and a follower, with a million imported /24s of 20,000 holders. Origins were drawn from 80,000 AS numbers by the cube of a uniform number.

| What | Time |
|---|---|
| Reading all routes from the state, as each change would need without an index | 2.7 to 3.6 s |
| The index after one change, from the difference of the tries | 16 to 17 µs |
| Formatting `vrp.json` | 57 to 70 ms |
| Listing what 5,000 thefts did to routes | 98 to 104 ms |
| From the receipt of `route add` to the follower's file, 8 runs | 0.27 to 0.31 s |
| `bgpq4` 1.9, a set of 10,000 AS numbers drawn at random, with 123,000 prefixes, 3 runs | 0.26 to 0.33 s |
| The same with `-L 2`, which sends a query for each AS number | 0.53 to 0.54 s |
| The 10,000 busiest, with 500,000 prefixes. About half is `bgpq4`'s own time. | 0.90 to 1.00 s |

With the first form of the fields and a load of 100, the last row took 1.08 to 1.19 s, which misses the target of 1 s. The follower's memory peaked at 630 MB.

## SLURM against its standard

The output was read against sections 3.1, 3.2 and 3.4.1 of RFC 8416, and meets each requirement. It differs from one recommendation, which is a comment on every assertion.
That stays, since released programs mark an unsealed file by having comments at all, and a script may go by that.
