# Rewinds: recovering from a backup that is older than the latest record

**The first rule, which the next sections describe, was reverted before any release.** It is 50a96b5d, with the parts of a2cda3d1, 39cee840, cd984492, aaa66050 and 6604907b that served it. After [why](#why-it-was-reverted) comes [the second rule](#the-second-rule).
The second rule was not released either. It is 13c1e102, f40802ba and 36ec6f13, which 61b8e7c5 reverts.

## The problem

A head had to extend the latest record's head, and that proof takes the hashes of the entries between a backup's end and that head. If only the backup is left, they are gone.
After a record of version 2 there was [no cut](bugs/listed-version-2-record-leaves-no-cut.md). Version 3 added the edge, which we had thought the cure.
It [kept only the edge's whole subtrees](bugs/listed-upkeep-after-the-backup-empties-the-registry.md) that the backup covers: 0 of 910 entries in the tester's case.

## The options

Only the last was built. The others fail on paper.

| Option | Why not, or why |
|---|---|
| End each upkeep by asking for a backup | It is a warning, and the disaster can come first. |
| Put proofs from earlier checkpoints in the record | A backup can end at any round, and the record's drafter does not know which. It helps no record that is signed already. |
| Have witnesses keep such proofs | They retain thinned checkpoints, so a backup would lose its end. It is a new stored format at forty parties. |
| A record whose head is shorter than the last | Every released node and client refuses it. Earlier rulings name indexes, which would then mean other entries. |
| Adopt the backup as the content of a hole | Its entries would have no proof under any later root, so `history` and receipts would need a second tree. |
| **The backup's tree, and then blanks up to past the last head** | Chosen. |

A blank is a hole with a fixed hash. Holes already work in the replay, seeds, mirrors, notices and watches, also across a lost record. Heads still grow, so the rule that nodes and clients apply to a record is unchanged.
Earlier rulings keep their indexes, so what a recovery in between voided stays void.

## What is new

One rule, for trustees and readers of certificates. We had hoped for none, since a head may already go on past a lost floor. But that takes a later tree which witnesses signed, and none signed this one.

- The kept tree must be a record's head, or a note of an earlier epoch. Retired witnesses could sign any such note, so more than may lie of its signers must still be in office.
  A backup from before most witnesses were replaced therefore gives no rewind to its own end. Make a backup after such an upkeep.
- A trustee's check works the rewind out from its own sources, and refuses it if they hold anything later that it could keep.
- Where two blanks meet, the tree has a root that the log never had. An earlier upkeep's head can lie just there, and would be called a bad upkeep. So such a size counts as unknown.
  That is asked of each tree, and not of the pool: otherwise a draft's blanks would hide the true log from the trustee who has it.

The cut is named by the new head, since the record, the trustees' flag and their screens all compare that. The refusal says how many entries it keeps.
The cut at the bare record's head is no longer listed when it keeps less, but it still works, for trustees whose programs are older.

## What it does not do

If a receipt or a damaged copy proves later entries too, the trustees must still choose between those and the backup's. No one tree holds both.

## Numbers

Forty seeds of `TestARecoveryKeepsAllThatAnyOneBackupHolds` passed, and six run in CI. On a loaded machine, a rewind from 270,011 entries to a backup of 70,010 took 1.6 s, with 4 witnesses.

Witnesses, mirrors, a replica, a follower, a watch and an audit of 0.18.0 all went on across a rewind. Its `verify` refused the certificate.

## Why it was reverted

A model acting as tester broke it in six ways. Three were faults of the rule, which a release would have fixed for ever.

| Find | What happened |
|---|---|
| `rewind-retired-witness-gets-a-fork-certified` | An honest witness in office can sign in a closed epoch, if it never heard of the fence. With a retired key, that made a quorum for a fork, and the trustees certified it. |
| `rewind-sign-takes-entries-for-blanks` | Nothing tied the blanks on the `lost` lines to the head's root. |
| `rewind-drops-a-trustees-vouched-copy` | The rule had no room for a vouched base, or for the checkpoints that witnesses retain. |
| `rewind-lying-mirror-replaces-the-backups-cut` | A mirror that only claimed a size hid the rewind. |
| `rewind-notices-do-not-verify` | Validity hung on a comment line, which notices drop. |
| `rewind-blank-over-an-old-hole-stops-watches` | A watch took an earlier hole's hash for a blank's. |

The wrong guess was that one honest signer in office puts a note in the next record's head.

## The second rule

The blanks stay, and the rule, which is in the specification of 36ec6f13, is in two parts. The form is for every reader, and needs only signed lines and one proof. The evidence is for trustees, so it can gain kinds later without a new format.

The missing fact was *when* a witness signed. A signature has no date that can be believed, but the record that closed the epoch has one: a witness that answered there signed nothing later.

| Evidence | Verdict |
|---|---|
| A quorum's note, with more than *f* signers in office | The first rule. Those who missed the fence sign forks. |
| A tree that more than *f* present witnesses retain, as the tester proposed | Unsound in the same way: up to 15 honest ones of 40 may retain the fork. |
| Either, from witnesses whose answer is the closing record's head | Sound, and taken. Alone it fails when the fence came in mid-round, since few answers are then the head. |
| Also shorter answers, less as many as could be outside the head | Taken, for records of version 2 or later. Earlier trustees may have seen no proofs. |
| A vouched base | Not built. Offline trustees do not check that a listed base lies in a cut's head, and its description is lost with the mirrors. The witnesses' checkpoints cover the tester's case. |
| Signed pages of retained checkpoints in the draft | Not built. Until it is, an offline key cannot sign a rewind that rests on those, so a shorter one with a note stays on offer. |

Retained checkpoints name their epoch only by number, and an honest witness may have cosigned a rival record's opening. So such a tree must hold the record itself.

The first rule took the longest copy and stopped, by a guess at which copies are real. Now every copy is offered unless a longer history is proven to contain it. A hostile source can add to that list, and take nothing from it.
The cut at the bare record's head is left off the list only if it has no entry past the rewind's. Listing it always made the first tester's script empty the registry again.
A fork with no evidence blocks nothing, since retired keys could otherwise stop every rewind.

**What it costs.** An epoch that ended in a cut gives no rewind into itself, since its witnesses' answers are outside the head. Nor does one whose answering witnesses have mostly left. A witness that loses its disk and then signs in a closed epoch counts among the *f*.

**Numbers.** `TestNoForkOfAClosedEpochIsAPoint` draws 60 closings at 25 of 40, with 9 liars, up to 11 retired keys and up to 15 unheard witnesses.

## Why the second was reverted too

Another tester found no fault in its signed form, and it held with 40 witnesses under load, with 0.17.0's nodes, and with erasures inside blanks. But [its evidence](bugs/rewind2-wiped-witnesses-add-up-across-epochs.md) needs at most *f* failed witnesses over all epochs since the backup, and the threat model allows *f* in each.
To state that as an assumption would have been a weaker promise, and a certified fork is worse than a lost backup, of which the trustees are at least told.

Both rules failed for one reason: a witness's signature has no date, and never expires. The next attempt should count none. What a trustee may believe is what trustees signed: a record's head, a vouched base, or hashes of the past that a record commits to.
The first two need only the form of 13c1e102. The third needs a new version of the record, and helps no registry until it has written one.
