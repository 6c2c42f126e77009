# The third version of the record

## The problem

[A vouch](vouches.md) ends with its epoch, so the next record must carry the vouched bases on. And [no recovery could go on from a backup of before the latest upkeep](bugs/cut-none-behind-the-latest-record.md), since a record had its head's root and not its edge.
Both need new lines, and every released cosigner, replica and client refuses a line that it does not know.

## When a record is of version 3

| Option | Against it |
|---|---|
| Always, from the founding on | A registry could not be founded with witnesses of 0.15.0. An upkeep that rotates a key would wait for outsiders to upgrade, and then stop every member's program. |
| Whenever the cosigners read it | Cosigners say nothing about members, or about trustees. A trustee's old program would first refuse the record after the fence. |
| Only when asked for | The first upkeep after a sitting would throw the sitting away by default. |
| **When it has a base to list, or is asked for; and always after another** | A registry whose trustees never sit gets the edge only by `--newest-record`. |

A vouched base also shows that a quorum of trustees has the new program.

The first such record needs the gate that version 2 had: every mirror, and all witnesses but three at most, say before the fence that they read it. An upkeep asks every replica too.

| | If the gate fails |
|---|---|
| Upkeep | It refuses, and names `--drop-base all`. Going on would lose the bases for good, and an upkeep can wait. |
| Recovery | It drafts version 2, and says so. The checks' vouches for its head still count in the new epoch. |

A looser gate for recoveries was considered: go ahead if nobody who answers is old. It keeps the bases when twelve witnesses are down. But if four more then fail and the twelve come back with the old release, the epoch cannot open, and version 2 would have. With three behind and nine that lie, the strict gate still leaves 28 for a quorum of 25.
The price is that a recovery under such faults loses the older bases, unless an upkeep has changed over before.

After the changeover no gate is needed. The roll call counts only cosigners that read version 3, and no other could follow the present epoch.

## Nothing is waited for while writes are stopped

The vouches, the gate's outcome and `--drop-base` are kept in `bases-plan.json`, and the draft is a function of that file. The outcome is tied to the very cosigners that were asked, so a roster that is changed after the fence falls back to version 2.
With `--fence-anyway`, or in a new directory after the fence, a recovery asks in the background, and its draft takes what has come.

## Which bases are dropped

| Base | Dropped by | Refused by a signer |
|---|---|---|
| No quorum, or none without keys that are ruled stolen | `Chain.BasesFor` | Yes |
| Past the head, or past the reach of the ruling, a new hole or an adoption | The same | Yes |
| Perhaps on a branch that a cut gives up | The recovery, from the first entry at risk | No. Offline it cannot tell, and a check compares the base's root with its head anyway. |
| False, by the operator's replay | The recovery, or `--drop-base` | No |
| Thinned out | The drafter | No, so the rule can change without a new format |

## Bounding the list

Every client and certificate carries every record, and a line has about 115 bytes. Records have no dates, and sizes differ by a million times between registries. So the rule goes by distance from the largest base: so many cells for each doubling of it, and the first size in each cell is kept.
Cells are aligned powers of two, so they only ever merge, and a base that a later record would want is not dropped by an earlier one.

A simulation of twenty years at 273,800 entries a day, with five heads a month, each multiple of 2^23, and a record each year:

| Cells for each doubling | Most bases listed | Worst extra replay | Worst extra days, 150 days before the largest base |
|---|---|---|---|
| No thinning | 1,437 | 0 | 5 |
| 1 | 14 | 193% | 190 |
| 2 | 22 | 65% | 59 |
| **4** | **38** | **28%** | **30** |
| 8 | 63 | 13% | 12 |

Four is the fewest that keeps every multiple of 2^23 for 245 days. Mirrors keep what this rule keeps, at about 0.5 GB a base, which is why it is not eight.
The first plan gave mirrors a rule of their own, by calendar years. A record could then have dropped the one base of a year that the mirrors had kept.

## With the released programs

Run with real processes of 0.14.0 and of 0.15.0, on nine witnesses with a quorum of six, three mirrors and three replicas. Both releases gave the same results.

| Scene | Result |
|---|---|
| No sitting; all cosigners and one replica are old | The upkeep opens version 2, and an old client reads. |
| Vouched bases; one old replica, or nine old witnesses | The upkeep is refused before its fence. |
| Two old witnesses | Version 3 opens, and so does a second upkeep. Once upgraded, the two catch up and cosign. An old client stops, and names the version. |
| A recovery with old witnesses and an old mirror | Version 2 opens, and the old `verify` accepts its certificate. |
| A recovery with `--fence-anyway` and one old witness | Version 3 opens, with its bases. |

That run also showed the gate naming upgraded mirrors as "silent or not upgraded": it had stopped listening at the first old one. It now names only those that decided it.
