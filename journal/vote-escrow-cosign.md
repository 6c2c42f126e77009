# A witness votes first, and cosigns only an escrowed note

## The problem

In 0.7.0 a witness cosigned a round before anybody held its entries, and kept no proof that a quorum had. After a fence, the answers did not always say
which rounds were saved. 73 recorded bugs came from guessing that, and three open ones could lose saved data.

An exhaustive model (6 witnesses with a quorum of 4 and 1 liar, 3 mirrors with 1 liar, a hostile log key) asked whether *any* rule could pick a right head.

| Protocol | Sets of answers with no right head | With none that an honest mirror holds | Strands |
|---|---|---|---|
| 0.7.0 | 7,759 of 25,872 | 12,670 | witnesses |
| Witnesses sign after the mirrors | 2,952 of 9,378 | 2,952 | witnesses |
| Witnesses store a certificate of votes | 0 | 1,390 of 4,256 | nobody |
| Votes and mirrors in parallel, then a certificate of both | 0 | 0 | mirrors |
| **Votes, then mirrors, then the escrowed note** | **0** | **0** | **nobody** |

The fourth row sends each witness all the votes: 41 MB a round at 1,000 witnesses, and a status over the limit of 32 KiB. In the last row the mirrors count
the votes, and a witness checks three signatures whatever the roster's size. The model has one epoch, and no terms or restarts.

## What the first draft got wrong

Each is now a scenario in `internal/witness/gate/testdata`, or a test.

| Draft | What went wrong | Now | Test |
|---|---|---|---|
| A new leader only repeats the last step | It neither shuts the old leader out nor sees a lost round | It needs a quorum of votes under its term | `a-new-leader-shuts-out-the-old-and-sees-its-lost-round` |
| No vote until the floor is reached | After a power cut only three hold the note, and remaking it needs votes | A vote need only extend the floor | `a-power-cut-while-cosigning-does-not-stop-the-votes` |
| A certificate is a format of its own | Raft, seeds and backups do not have it | A saved note is an escrowed one | `a-saved-note-serves-as-an-escrowed-one` |
| A vote always needs a term | A recovery has none | Not before the epoch's first cosignature | `a-recovery-opens-its-epoch-with-no-term` |
| The certificate goes in each status | Too large at 1,000 witnesses | Under 600 bytes | `TestEscrowedNoteDoesNotGrowWithTheWitnesses` |
| The vote is kept as a bare tree | One liar invents a lost round | It is kept with the log's signature | `TestStatusShowsALostRoundThatNoLiarCanInvent` |
| The head is the largest certified answer | Two lying mirrors choose it | Trustees still want Merkle proofs, and an answer counts without its note | `TestTrusteesRefuseAnEscrowedHeadOnAnotherBranch`, `TestAnAnswerCountsWithoutItsEscrowedNote` |
| The floor repairs an old disk | It restores no vote and no answer | Such a witness counts among the liars | `an-empty-disk-signs-nothing-below-or-beside-the-floor` |

## Choices made while building

- **A vote is a signature line.** A bitmap and bare signatures would take 64 bytes a vote, where a line takes about 110. But then votes, a stock witness's
  cosignature and an escrowed note are all one type, with one parser. Only mirrors receive the whole set.
- **The version and the kind are two things.** Version 2 is for good, and an epoch escrows if it also has mirrors. Had the header meant the protocol, a registry
  with no mirrors could have used no later line of the record.
- **A step that is refused is still a 200.** A witness that voted for a lost round must give its cosignature in the same reply. A 409 can also name only
  one size, where the witness may need proofs from three.
- **The survey's floor is not adopted, though it comes with an escrowed note.** That would save a proof. But two lying mirrors and the log key could then move
  a restarted witness to another branch, which they cannot do in 0.7.0.
- **One piece on the disk.** The term, the vote and the note were three writes in the obvious design, with up to three more for the history's tiers. They are now one
  write to one of two files. The history follows without a sync, so a power cut can lose its last seconds, which only date entries. A start puts the last checkpoint back.
- **The first tier keeps one checkpoint a second.** At twenty rounds a second its 3,600 slots would have lasted three minutes. For the same reason a status lists 64 trees
  and not 8: replies that are 400 ms apart would have shared none, and a survey would have found no floor.

## What stays

Votes that split with no quorum stop writes until a new epoch. A witness that voted for a lost round does not vote until the log reaches that size.
Epochs of version 1, and those with no mirrors, keep the old round and its stranded witnesses.
