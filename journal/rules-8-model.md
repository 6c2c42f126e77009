# Version 8 of the rules against the reference model

A model that had read neither the implementation nor its design notes extended the [reference model](reference-model.md) from the manual, while the product was still being written.
It then attacked the specification, so that a flaw could be mended before any log had an entry of version 8.

## Method

The tests in `internal/drill/model` run the model alone, as a live registry of 32 addresses. An honest signer logs only what is valid in the corrupted state.
The log is then replayed with the thief's key ruled stolen.

| Test | Asks |
|---|---|
| Confinement | A key with a range signs random changes, and a transfer gets every other signature that it needs. Apart from the records whose names lie inside the range, is the state root the same? |
| Powers | A manager, a thief and the log key change one contact in turn, and that contact writes routes. Has the recovered contact any power that the manager did not give, or took away? Has an honest change any verdict but dependent? |
| Orders | Two orders on one contact are logged in turn, and out of turn. Does the contact end with more power? |

| In 3,000 histories or pairs | First specification | After finds 1 to 4 | And if nobody signs the change of find 5 |
|---|---|---|---|
| Histories in which the key gained a power | 10 | 4 | 0, and 0 in 20,000 |
| Honest changes with a verdict other than dependent | 100 of 19,131 | 0 of 18,667 | 0, and 0 of 122,989 in those 20,000 |
| Pairs in which a later put-contact left more power out of turn | 153 | 0 | |

Confinement held from the start, in 10 histories of 100 changes. Each of the first three finds, when put back, fails a test. So does judging a range by a change's addresses instead of its name.

## Finds

The first four were found by reading. The histories then confirmed 1 to 3, and found 5.

| | Found | Outcome |
|---|---|---|
| 1 | A put-contact gives an unlimited contact a range, and later falls. Meanwhile the holder grants that contact the edit role by a set-role, and means the range. After the recovery the key edits everything. | Every grant to a contact with a range is `limited-key`. |
| 2 | One order takes a contact's manage role. A later put-contact order names only edit, and is logged first. It supersedes the earlier order, so the contact keeps manage. | A put-contact that is an order names all three roles. |
| 3 | A claim on the edit role had a range, and a later claim replaces an earlier one. So an unsigned put-contact for one address turned that key's honest edits from dependent into unauthorized. | A claim has no range. It guarded nothing, since any skipped entry can claim the role without one. |
| 4 | A replacement ends the claims of unauthorized changes. A grant that fails as `no-contact` is now inapplicable, so the new class would have changed other verdicts. | It ends the claims of both classes. |
| 5 | A thief gives an unlimited editor a range. The holder signs a put-contact for the transfer role, which in the live registry also ends the edit role. The recovery gives the unlimited edit role back. | The leader refuses that put-contact as `limited-key`, and validity is unchanged. A holder who means it signs an add-contact. |

The class inapplicable hid no forgery: it changes only a verdict's class byte, and no state.
Anyone who has a holder's key and the log key can earn that class by naming another's numbers, so a report must not present it as innocent.

On paper, a forgery at one imported holder cannot fell an order for several. An order that prevails is fresh whatever the contacts did, and voiding another order only lowers its rivals.
Losing an import chunk still fells the whole order.

## What remains

- A contact truly has a range, and a thief lifts or removes it. If the holder then puts that key with only other roles, the recovery ends its edit role. Its edits since the lifting are dependent.
- A put-contact with a range ends the other roles, even those that a thief had hidden. Both this and the case above leave the key less power, never more.
- A put-contact for the edit role demotes nobody. If a thief had removed a manager, the recovery gives that key the manage role back.
- A set-role order supersedes an earlier order that is held back and would have removed the contact, so the contact keeps its other roles. Earlier versions do the same.

## A bound on wide changes, which lost

A valid change across n scattered holdings costs a replay n steps, so n of them cost n × n. The candidate rule failed a change whole if its numbers met over 1,024 holdings
or pieces of its record, or if it would leave the record in more. It was tried in the model with small bounds (dd24f10b, reverted in 27a26dd8).

Two holders made 150 attempts at sales, evidence and record changes in each of 200 histories, and a thief signed one in eight. The live registry enforced the bound. Its log was then recovered with and without it.

| Bound | Honest changes refused live | Acknowledged, and kept whole without the bound | Of those, felled by the bound | Histories with such a loss |
|---|---|---|---|---|
| 2 | 5,379 | 7,809 | 42 | 9 |
| 4 | 2,487 | 10,465 | 81 | 41 |
| 8 | 283 | 12,479 | 7 | 6 |

Holdings are far nearer to these bounds than real ones are to 1,024, so the rates show only that the loss exists. Three scenes, run with the bound 4, do not depend on its size:

- A forged sale and sale back joins a holder's holdings. The holder's route over all of them is acknowledged, and the recovery fells it. Without the bound it stands.
- One edit key splits a block with add-evidence. Holdings join only by a sale, so neither the holder nor an order can then write or delete the block's record in one change.
- A neighbour who holds part of a record's name cuts that part into pieces. The holder can then no longer edit half of its own part.

The bound would give up a promise about the state for one about time, and hand out two new ways to block honest holders. It is not in version 8.

## Not covered

The model has no admission, so find 5's test only leaves that change unsigned. A key with a range has scenes, but no random histories, for its set changes, its routes and reverse zones, and its place in `routing-threshold`.
The scenes check the fields of records. How readers make routes and zones of those was checked only by reading. The tests have one recovery, and no two changes that are drafted at once, except orders.
