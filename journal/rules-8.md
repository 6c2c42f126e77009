# Version 8 of the rules

[Rules](../docs/spec/rules.md#put-contact), [entries](../docs/spec/entries.md) and [state](../docs/spec/state.md) specify it, and this file gives the reasons. Logs of versions 1 to 7 keep their certified verdicts and roots.
The specification came first. A model that never read the implementation [extended the reference model from it, and attacked it](rules-8-model.md).

| Problem | How it was known | Rule |
|---|---|---|
| A thief removes a contact, the holder adds that key again, and the recovery wipes its other roles | A known issue, with [a proof that no command could mend it](bugs/member-sale-drops-hidden-assignments.md#why-no-fix-exists) | put-contact |
| A change that a false seal misled is certified `unauthorized` | A known issue | The class `inapplicable` |
| An order for several holders falls with one's enrolment | A known issue | Such an order is valid only for imported holders |
| A key for one customer's /24 can remove the route of the whole /12 | Using the registry as an ISP would | A key may have one range |
| One key can make a replay quadratic | Four known issues | None: [the bound lost](#the-bound-on-wide-changes-lost) |

## Put-contact

It writes only the roles that it names, each with its own stamp, and leaves the floor. So it supersedes nothing that it keeps.

| Choice | Why | What lost |
|---|---|---|
| A new opcode | An add-contact has no fields in which to hide a flag | A `watch` of 0.14.0 passes over it, though it still flags what an unknown key then signs. From this release on, `watch`, `history` and lookups stop at rules that they do not know. |
| Add-contact stays valid | It is exactly what `--replace` means, and programs written for 0.14.0 keep working | Retiring it would also have protected the users of old programs. It would have needed a list of revoked roles in put-contact, and broken every such program. |
| An order ranks as an add-contact, and names all three roles | One rule of rank, which reads no state | Subjects for each role make what an order writes depend on whether the contact is there, and a recovery changes that. The first draft kept roles in orders too, and so kept one that an earlier order had revoked. |
| In Go it is `entry.AddContact` with `Put` set | About thirty places ask whether a change adds a key: custody, the demand for two keys, leads, disputes. They all went on working. | With a type of its own, each that was missed would have been a way past that check. |

A put-contact can bring back a role that the holder meant to withhold. The notice lists each such contact. That needed no new format, since the notice already proves the undone removal and the present roster.

The bytes of a put-contact were junk under version 7, and a certificate may say so. So a replay's scan asks the entry's epoch before it parses one.

## A range

- **It is validity,** since admission does not bind the log key.
- **It goes by a record's name, and not by a change's addresses.** A deletion at one /24 of the /12's record would split that record, and end its route.
- **It covers records and sets only.** An add-evidence splits the holding, which changes the answers for numbers outside the range.
- **It has no stamp.** Whatever changes it names all three roles, whose stamps then guard it.
- **No grant reaches such a key.** The first draft let a set-role suspend and resume its edit role. A recovery that undid the range then left an unlimited editor.
- **Claims have no range.** The first draft gave them one, as was planned. It guarded nothing, and let an unsigned entry turn honest edits into unauthorized ones.
- **It fails closed in the replay.** The tables of editors and roles leave such a key out, and a small map has its range. So the short way for records is untouched, and a customer's changes take the long way.

Outside the rules, a signature that lacks the role still counts as the holder's wish: a notice offers to repeat such a change, and a dispute may disown it. A key with a range counts there only inside it. It reads no document but its own details.

## Inapplicable

It changes one byte of a verdict, and no state. The byte is 6, since 5 was already the public constant for `unwitnessed`. It raises the same alarm, and the findings still call it a forgery unless a false seal came first.
The class could not depend on the seals themselves, since a verdict must follow from the entries and the rulings alone.

## The bound on wide changes lost

The candidate failed a change whole if it met over 1,024 holdings or pieces. It was tried in the model (dd24f10b, reverted in 27a26dd8), where it [felled honest changes that rest on no forgery](rules-8-model.md#a-bound-on-wide-changes-which-lost).
Any bound has that flaw. A forged sale can join holdings, so the live registry and the recovered one count differently, and a change that the leader acknowledged then falls.
It also lets one edit key, by splitting a block, keep even the trustees from writing that block's route. A slow recovery costs only time, so those four known issues stay.

## Left out

A threshold for edits, atomic groups, passkeys as a kind of key, locks, and several ranges for one key.

## Checks

The product agreed with the model at the first comparison, on 32 random histories of 10,900 entries. It then agreed on 384 more. Tests hold the trie, the tables, saved progress, workers and a follower to the same verdicts on such histories.

A cluster that 0.14.0 founded was upgraded one node at a time under the fault drill's load, took version 8, and was recovered on workers, with no broken promise in 7,328 operations.

`cadastre-drill bench recover` gave no wrong verdict on 3 million changes under version 8, alone and with two workers. Those histories have no put-contact.
One of 0.14.0's, of that size, took 15.3, 14.5 and 15.3 s of CPU with that release, and 14.8, 15.0 and 16.2 s with version 8 and the other changes since, in alternate runs.
The load average was about 200 on 32 cores, so that shows only that there is no large loss.
