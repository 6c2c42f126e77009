# The round that the fence cuts short

## Problem

The head was the shortest history that contains 25 answers. That holds every saved update, but can hold more. It applied
a round that 20 witnesses and no mirror had seen, and among liars it had no head to offer, so writes waited for a ruling.
Trustees and `verify` each had a weaker rule of their own.

## The rule

`trust.Testimony.Weigh` takes answers and Merkle proofs, and says whether a head is vouched, unproven or excluded, and whether
anything outside it may have been saved. The audit builds the very proofs that a trustee gets, and calls the same function.
The head is the shortest history that keeps all that a quorum vouches for, and outside which everything is proven unsaved.

A tree outside the head either leaves it early, or goes on from it with some next entry. So two prefixes of each longer answer
are all the proof that is needed. Each of those ways out must be excluded by a quorum of witnesses, or by all the mirrors.

| Question | Options | Chosen, and why |
|---|---|---|
| How does the record say "unsaved"? | A new line; no line; `abandoned` lines after one for the empty tree | The last. Cosigners and clients of 0.4.0 refuse the other two, and this record comes from a plain recovery under load. They read it as a give-up, which errs the safe way. |
| Where do the new proofs go in a certificate? | A new key; comments in its last record | Comments. 0.4.0 refuses an unknown key. No version rises. |
| A round that a quorum witnessed, and no mirror has | Leave it out, since it was not saved; keep it | Keep it, or take a ruling. A recovered state is a replay of what was witnessed. |
| Mirrors that all answer with the epoch's start | Count them; do not | Do not. That is what three lost disks say, and a recovery would drop the epoch without a word. One mirror alone proves nothing either, since one may lie. |
| An upkeep's open round | Leave it out; keep it | Keep it. The next epoch's quorum cosigns it, as if the round had ended. |

## What no rule can decide

Take 40 witnesses, a quorum of 25, and mirrors A, B and C, with a quorum of 2. H is saved, and R is the round after it.

| | Run 1 | Run 2 |
|---|---|---|
| Witnesses 1 to 16 | Honest, signed R | Honest, signed R |
| Witnesses 17 to 31 | Honest, did not get R | Honest, did not get R |
| Witnesses 32 to 40 | Honest, did not get R | Liars: signed R, and answer H |
| Mirror A | Honest, signed R | Honest, signed R |
| Mirror B | Honest, did not get R | The liar: signed R, and answers H |
| Mirror C | Honest, did not get R | Honest, did not get R |
| R is | Not witnessed | Saved, and a member has its receipt |

In both, 16 witnesses and A answer R, and the rest answer H. The intruder of run 2 deletes the cosigned note, so the copies are
the same too. A recovery must do the same in both runs: leaving R out loses a saved update in run 2, and keeping it applies an
unwitnessed one in run 1. It keeps R, whose changes still need their signatures, and says so. The same holds if A is
down, which is why two mirrors prove nothing.

The log key can sign a tree of any size, and that gives a second case. Let 10 witnesses and a mirror answer R, 21 answer H, and 9 answer
a tree F of R's size that nobody holds. 30 exclude R itself. But the 9 may be honest, and F may share all but its last entry with R. With 9
liars among the 21, that shared part had 28 witnesses. So the head is R without its last entry, in doubt. We first
meant to cut only at signed checkpoints, but that must either keep the excluded entry or drop what may have been saved.

## What we first missed

- The simulation found a head that only retained checkpoints vouched for, and all mirrors excluded. The audit kept it, and trustees, who
  see no retained checkpoints, refused it. Those now bear only on what a ruling keeps.
- The audit skipped the proofs of longer answers once the mirrors had proven them unsaved. Without those proofs, they might
  have been one witnessed branch, so it still asked for a ruling. An old test that kept passing gave it away.
