# Where the pause and the holds live

## The problem

A confirmed pause was lost if the three replicas that held it were down or wiped ([the bug](bugs/pause-lost-with-its-holders.md)). Two earlier fixes made
Raft's terms leap more carefully, and each closed one way. The missing fact was elsewhere. Three replicas may go on because all that was confirmed is with
the cosigners, and a leader hears a quorum of those before it writes. A pause was confirmed, and was not with them. Holds, which last for days, would have had the same hole.

## The options

Only the last was built. The others were weighed on paper.

| Home | For | Against |
|---|---|---|
| An entry in the log | Ordered and saved by what exists. Proofs could cover it. | A new kind of entry needs new rules, so an upkeep with the trustees before the first pause, and new programs for every member. Reasons would stay for ever. A recovery would have to judge what a stolen operator's key ordered. |
| The mirrors | Three calls, not 40, and large disks | Two quorums of two in three share one mirror, and it may be the liar. A leader that waited for all three would stop writes for one that is down. |
| A count at the witnesses, and the list in Raft | A few bytes | The survivors would know only that they lack something, and must refuse everything until an operator remembers it all. |
| At the witnesses, a set of holds with random names and a tombstone for each release | No order is needed: a leader takes the union | Tombstones never go. And a pause that nobody confirmed, and that one witness has, comes to life after a confirmed resume, which could not name it. |
| At the witnesses, the whole list, ordered by Raft's term or by the clock | One trip | Terms start again when disks are lost, which is the very case. The witnesses' times are whole seconds, and bound each other loosely. |
| **At the witnesses, the whole list, in numbered editions that the log key signs** | One file of at most 342 KiB. A liar can hide a list, and cannot make one up. | Three trips before a new leader's first confirmation |

Of 40 witnesses, 25 store an edition and 25 are heard. They share 10, so one is honest. Stock witnesses keep nothing: with 6 of them, 25 of the other 34 store it and 19 are heard, and those share 10 too.
So the witnesses that make any round are enough to hear, and the question goes out beside the first round, on the second of the two connections that followers keep warm.

## Why m+2

The first idea was that a new leader numbers its edition one above the highest that it hears. But its predecessor may have left that number with a witness that was not heard, and
the next leader could then take either. Two above is not enough by itself either: a row of leaders that each die after reaching one witness climbs without bound, out of a quorum's sight.
Paxos has acceptors promise a number first, but a liar can claim any promise. So the promise is itself a signed edition: n+1 is signed only once a quorum keeps n. Nothing then exists
beyond one above what any quorum shows, and m+2 beats all of it. The three offers run in the background, 3 s after the election, unless an operator is waiting.

`TestNoLeaderGoesBackBehindAConfirmedEdit` runs 480 leaders, each from any Raft log that ever was, with two liars and two witnesses down of seven.
It fails if a leader confirms at m+1, and if it goes straight to m+2.

## What a failover pays

`bench serve` with the leader killed, 7 witnesses 250 ms away and mirrors 100 ms away, on 32 cores with a load average of about 135. The slowest update of each run, in 15 runs of each build in turn:

| Build | Least | Median | Worst three |
|---|---|---|---|
| Before | 1,450 ms | 1,663 ms | 1,802, 2,023, 2,032 ms |
| With a hold in force | 1,507 ms | 1,737 ms | 2,490, 2,605, 2,654 ms |

The worst three are unexplained. In 14 more runs, of a build that logged it, a new leader waited at most 1 ms for the list after its first quorum, and the slowest
updates took 1,450 to 2,023 ms. So there is no further trip, but the tail wants measuring on a quiet machine.

## The read must stop no write that a round would save

A second look found three ways in which it did. Each has a test, and none was released.

| Cause | Fix |
|---|---|
| A proxy that passes only the calls of 0.7.0 answers 403 or 405, and only 404 counted as "keeps nothing". Upgrading the replicas then stopped all writes. | Under a record of version 1, 401, 403, 405 and 501 count too. A 502 or 503 cannot: it is also what a witness that is down gives, and that one may have the list. |
| The read gave a witness 20 s, and a round gives it for ever | The read is as patient |
| A thief of the log key leaves a list that fits as signed, and not once the leader has encoded it again. The leader tried for ever to commit it, also after the upkeep that retired the key. | It is passed over, like one that does not parse |

## Raft keeps a copy

An edit is in force as soon as Raft has it, so an operator can pause during an outage of the witnesses, and no transfer slips through when they return. Followers answer from the copy.
It is the command of 0.7.0 with more keys, which that release passes over.

A leader of 0.7.0 would resume in Raft alone, and the witnesses' list would then bring the pause back. It would also admit what is held. So the first edition waits until
every replica is known to be upgraded: by a record of version 2, by their own word, or because an edition exists.

## What a hold covers

- A held key spoils a change even if the other signers would do. The alternative was to discount it, as a ruling does, but then the log has its signature on changes made while it was known to be stolen.
- A held holder cannot change its contacts, since the thief could remove the owner's as well as the reverse. It can withdraw a sale, which would otherwise go through when the hold ends.
- A handle is resolved when the hold is placed. Otherwise a rename would shed the hold, and the handle's next owner would get it.
- Answers carry one header, and a client that cares asks for the status. No proof changes, and a lookup costs one more atomic load while nothing is held.

## Not for a replacement

A replacement says who may vote in Raft, so it is needed before there is a leader, and this list is read by a leader. The replica that was locked out may be among the three that
go on, and may lead. Each replica would have to hear the witnesses before it joins, also when they have no quorum, and the list would publish the replicas' private addresses.
Holders that return could propose it again. But the old key would have voted until then, they refuse that key if it leads, and a replacement that an operator has since decided against would come back.
Its lasting home stays the `--peer` lists, which the command tells the operator to change.

That was [reversed](bugs/suspect-q06-replaced-key-comes-back.md) in 0.12.0.

## The order of editions

A leader signs edition n+1 only when a quorum keeps n. So a new one that hears of m knows of none beyond m+1, and offers m, m+1 and m+2 before it confirms anything.
An edit that was not confirmed thus never undoes a later one that was. An upkeep first offers the list to the next epoch's witnesses, for 2 s, and the leader
signs it afresh in that epoch. A witness of 0.7.0 keeps nothing, and so counts among the liars. Under a record of version 1, so does one whose proxy refuses the call with 401, 403, 404, 405 or 501.

## The protocol at release 0.14.0

The pause and the [holds](../docs/replica.md#holds) are one list, which the leader enforces from a copy in Raft. Its home is
[with the witnesses](../internal/node/witness/doc.go): an operator is answered once a quorum has stored an edition with the edit. A new leader asks them beside its first round,
takes any later edition, and admits nothing while more are silent than a quorum can spare. Until that round is cosigned, it dates a new hold by their HTTP `Date`.

The list also carries the replicas' replacements, each encrypted under its old key. Every replica reads it at its start, and takes those that one of its peers signed.

An edit that was not confirmed [never undoes](holds.md#the-order-of-editions) a later one that was. A command first takes a numbered *ticket* from the leader, which refuses another leader's ticket, or one older than that of a different edit to the same thing.
Before an upkeep's record is logged, the leader must have heard the old witnesses, and the new ones must store the list before they see its round.
Under a record of version 1, a witness that does not know the call, or whose proxy refuses it, keeps no list, and so counts among the liars.
