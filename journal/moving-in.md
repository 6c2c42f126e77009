# Moving in

**Problem.** Tried with LACNIC's files, 0.7.0 could not be piloted. No later dump could be applied, and each of 13,085 holders needed three offline trustees for its first key.
The fix had to do without new rules of validity. Options without figures were weighed, and not built.

## What says that a holder is custodial

| Option | Against it |
|---|---|
| Its contacts include the custodian's key | An answer about numbers proves no contacts, and every proof would grow. After a ruling removes the key, the holder would look claimed. |
| A field with the custodian's present key | An order writes the fields of one holder, so a new custodian would take an order for each |
| The custodian and the registrar as two contacts, with a threshold of 2 | Validity would then guard claims, but thresholds take an order for each holder too, and the registrar's key alone could edit everything |
| **A mark that the import writes, and the keys on the pool** | Only admission and the audit guard it |

The holder's fields are in every proof already. The mark's value has a form that no earlier release wrote, so breaking it can be irregular with no alarm over honest logs, unlike [the registry's facts](registry-facts.md).
The pool's threshold on sales has no such sign, so it is admission only.

An import gives no contacts, and a change's context is the hash of the founding record, which holds the state's root. So the custodian is bound by orders after the founding.

## A claim is three changes

If the custodian removed the mark, it could stop there and keep its power unseen. So the member signs the removal of the custodian and then that of the mark, and the registry signs only the new contact.
An appointment can be signed before a claim and saved after it. It is the one order that admission refuses for a holder's sake, which is why its first change names the key as the custodian.

Claims and appointments first had a file format of their own (977b8f88). They are now bundles, whose shape is checked so that an approver need not read each change.

## Reconciling

The dump goes through the importer, so the guards are the same code. The plan is made by admitting and applying each change to a copy of the replayed state. A plan from a pure difference
would have had to foresee cut assignments, nesting and the rules on routes. Nothing is stored between runs.

Numbers cannot be removed, and the pool's would be exported as free. So those that leave the dump go to a holder for an unknown other registry.
A split or merge replaces records only: sending the numbers through the pool would recut the holdings, but log transfers that never happened.

The property test compares exports with those of a registry founded from the later dump. It found that moved numbers gained a `country:` line, sometimes an empty one.

AFRINIC's holders lost 96 of about 9,000 rows in 566 days. Going back from the later file to the earlier loses 893 of 9,729. The limit of 5% lies between them.

## What an independent pilot found

| Wrong guess | What happened | Now |
|---|---|---|
| Admission is enough to guard `other-registry` | Up to 0.8.0 a member could write it alone, which would have dropped its rows and sent RDAP readers to its own URL | It counts only under a handle, which every release has had the registrar approve. An unusual form of value would have stopped only accidents. |
| One limit over all records shows a missing file | Without the file of routes, all 20 were to be deleted from over 600 records, with status 0 | Each RPSL class has its own share |
| An older dump is a large loss | At AFRINIC's rate, one that is up to ten months old loses under 5% | The header's period is compared with the dates of the rows that would be undone, which needs no memory between runs |
| A refused change harms no other | During a pause, 66 exported rows were in neither of AFRINIC's files: old records were deleted, and their successors refused | Records wait for their transfers, and no row is in neither file |
| What an import writes, a change can write | A new short name blocked its AS number's whole record. A set with pages in `100::/64` was ended, with no word. | Each is refused by itself, and the set stays |
| A claim leaves only the member's key | A second key, added with the registrar's approval, could approve the claim and stay | A custodial holder takes one key of its own |

## Figures

On loopback with 7 witnesses, while other work kept the 32 cores at a load of 20 to 60, so wall times are noisy.

| Run | Result |
|---|---|
| AFRINIC, 2024-10-16 without the second row of AS37803, to 2026-05-05 | 5,531 changes in 1.9 s, once. All 19,286 rows are exported as the file has them, also after two kills. A further run finds nothing. |
| LACNIC's unchanged files, `GOMAXPROCS=4`: files, then replay | 8.6, 8.5, 8.3 s |
| The same, both at once, in turn with those | 8.5, 7.6, 7.2 s. Alone, the import's parser takes 3.8 s on one core. |
| 50,000, 100,000 and 200,000 generated rows, unchanged, once each | 0.8, 1.8, 2.8 s |
| LACNIC founded from its rows alone, to rows and objects | 467,661 changes in 118 s, once. The RPSL export differs from an import's in 82 `country` values such as `UK`, which became remarks. |

## What waits for a refused change, at release 0.14.0

If some of a `reconcile`'s changes are refused, those that belong with them wait, such as the deletion of what they replace, or a sale that ends a route or short name which they replace. A transfer does not wait for a record that no leader would ever take. The rest are saved. What was deleted in vain is written again, unless it is held.

## Rows that are split or merged, at release 0.14.0

The holding's own records are replaced. The holdings keep their edges. Under one object that spans rows, further lines of its `delegated-tail` give the first number of each. Over 8 KiB of those count as refused.
