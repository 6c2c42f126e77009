# An upkeep's head

## The problem

Up to 0.3.0, upkeep took its head from the one replica that it asked, and compared the witnesses' answers
with that head by size. Three tests on real processes showed what a replica in an intruder's hands could do
with a routine key rotation, while every witness, mirror and trustee was honest:

| The replica claims | Result |
|---|---|
| A longer, rewritten log | A saved allocation was gone, and a later `verify --log` passed |
| 2^40 entries | No recovery could ever extend that head |
| A true extension whose entries it then withholds | The same |

The wrong guess was that a record with no state root vouches for nothing. It vouches for its head, and
every later head must extend it.

## The head comes from the witnesses

Upkeep now calls the audit's `Settle`, as a recovery does. The replica's word can only stop it. Keeping the
replica's head and adding consistency proofs would have stopped the first two rows and not the third.

The head may now be shorter than the replicas' log. The leader already let a record replace an open round.

## The last entries are kept

Entries up to the newest fully cosigned checkpoint are at a quorum of mirrors. Those after it may be at one
replica only, which could serve them once.

| Option | Why not |
|---|---|
| Require a quorum of mirrors to hold the head | An honest fence can fall between a round's witnesses and its mirrors. Writes would then stay stopped. |
| Push them to the mirrors | That takes the log key, and the epoch is fenced. |
| Copy the whole log | Writes are stopped meanwhile. |
| **Keep just those entries in the upkeep's directory** | Chosen. It is a source like any other. Their documents are not kept: a missing one does not stop a recovery. |

## Where a trustee gets the proofs

| Option | Why not |
|---|---|
| New signed lines in the record | Nodes and clients of 0.3.0 refuse an unknown keyword, so one upkeep would cut them off. |
| A second file | Scripts copy only the record and the trust file. They would fail now and then, when the answers differ. |
| **Comment lines in the draft** | Chosen. Old readers skip them, the log never holds them, and a proof needs no signature. |

## Earlier upkeeps

An audit checks each upkeep's answers against the log. A bad one cannot be undone, so refusing for good would
end the registry. It is refused until a ruling gives up the lost branches by name, which every later
certificate then shows.

Refusing only when ten answers are outside the head would spare an honest upkeep that had liars among a bare
quorum. But the 25 answers of a hostile one need hold just one honest witness of the saved branch, so the
test is the recovery's: a quorum must be inside.

## A checkpoint's time

It was the tenth newest witness's time, since ten include an honest one. But an honest witness that is not
sent later checkpoints cosigns an old one afresh, in good faith. With nine liars it made a checkpoint that
was 11 s behind show an age of 0.5 s. A newer saved checkpoint leaves at most 24 who will do that, so the
time is now the 25th newest.

The price is that one old time among the 25 makes a checkpoint look old. Keeping 34 lines would cost every
client 36% more checks, and would wait for witnesses that may be down. So the leader still keeps 25, and
swaps a late line for the next timely one.

## Not done

Founding, upkeep and recovery still have their own packages. What they share is `trust` (the checks),
`cosigners` (fencing), `ceremony` (signing) and the audit's `Settle`.
