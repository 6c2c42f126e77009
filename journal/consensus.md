# Raft on disks that may be old

## The problem

Raft is safe only if a node keeps its votes and acknowledgements. A replica can come back with an empty,
restored or damaged disk and cannot tell. Reading `go.etcd.io/raft` v3.7.0 showed three things that then
go wrong: a heartbeat's commit index beyond the log panics the follower; the leader never lowers a
follower's `Match`; and a follower acknowledges its whole committed prefix without comparing it.

## Options

| Option | Verdict |
|---|---|
| Give each start a new Raft identity, by a membership change | Needs a working quorum to admit the node. With two replicas down for good, or all restarting, there is none. Not built. |
| Raise the term at every start, which resets `Match` | Simple, but each follower's restart costs an election. Kept only for the case with two peers. |
| Survey three of four peers, as designed | Chosen, with the additions below. |

The survey alone has two holes, found on paper:

- A leader or candidate that the restarted node cannot reach still holds its old acknowledgement or
  vote, and can add a later one from a surveyed peer. So every message carries the incarnations that its
  sender has met, and a new name voids the old one's promises. Names are random and unordered: a counter
  would need a disk, and a time would need a clock. `incarnation_test.go` plays both cases.
- Two nodes that lost their disks together can vouch for each other. **Departure:** three answers are
  enough only from nodes that have themselves caught up. Otherwise it takes all four, or the witnesses.
  That costs no availability, since writes need the witnesses anyway.

`Match` is reset by removing and re-adding the follower locally, with a silent stand-in voter in between
so that the quorum never shrinks.

On the witnesses' word, three nodes may drop a committed round that was never cosigned. The absent two
could hold a higher term and win later, erasing saved rounds, so the term leaps by at least 2^20. When
they return, their committed entries contradict the leader's; a check before each append notices, and
they discard their Raft log.

## What Raft does not carry

Snapshots hold only the saved checkpoint and any open round, a few kilobytes. Entries and state come from
peers outside Raft, and are checked against the cosigned checkpoint. The same path then repairs damaged
archives, and lets a leader recover from a mirror when every replica's disk is gone.

Membership is fixed: a replacement gives an existing place to a new key. Because an empty disk is already
safe, that needs no joint consensus. The price is that the number of replicas changes only at a recovery.

## Measured

On the shared 32-core machine, with real processes:

- A killed leader had a successor 28 ms after its connections closed.
- With 250 ms added to every fsync, 200 updates/s were all saved (p99 3.6 s) and no election was held
  until the leader was killed. Writes to the log are asynchronous for this reason.
- Seven one-minute runs of a throwaway driver (223 faults: kills of one, two and all nodes, pauses,
  one-way cuts, emptied, restored and damaged disks; three runs with the race detector and a snapshot
  every three entries) lost no saved change and logged no refused one. Writes resumed within 2.5 s of
  every repair.

## Rounds that cosigners have and replicas lack

If a leader is paused after committing a round, one of its majority loses its disk, and the third is cut
off, the rest go on without that round, and the old leader can wake and show it to witnesses. This was found on
paper, and at first left as a limit. `stray_test.go` then reproduced it by holding up the leader's requests, not
by pausing a process: writes were still stopped after 40 s with every node back.

The fault runs found a commoner way in. A mirror gets a round's cosignatures only with the next round. So with all
replicas' disks lost, the leader fetched all but the last saved round and stuck there. It also never learnt of upkeep.

| Option | Verdict |
|---|---|
| Never join on the witnesses' word | Safe, but with two replicas down for good, one restart would stop writes. |
| Witnesses promise to ignore earlier Raft terms | Would fence the old leader at a quorum. It needs a new signed call and new durable state, shuts out stock witnesses, and still strands the other 15. Not built. |
| Have the stray checkpoint cosigned again, and catch up to it | Shows witnesses something that Raft has not committed. Not built. |
| A lease, a first round at once, and committing the stray round again | Chosen. The three are in docs/consensus.md. |

The lease is checked once the connection is made, since a process can be paused while it dials. What is left is a
request that is written under the lease, delayed for over half a second, and then races the next leader's first round
so evenly that neither gets a quorum. That needs a recovery, and no test provokes it.

Taking rounds back has a price: a later leader no longer knows all that an earlier one can commit. So after a leap it
blames no change until it has saved a round, and a change in doubt across the leap is never refused with `retry`.
The first version did that after any election. A fault run caught it answering "unknown" in an outage, where leaders take turns.

Two more faults came out of this work. A mirror that had been told of a round, and never sent its entries, refused
every other round until it restarted; it now forgets one that is unused for 5 s. And replicas that all started on old
disks served old answers for about a second, which real clusters of 1, 2, 3 and 7 showed; they now ask the cosigners first.

## A round that its last holders dropped

The drill (seed 30, d8ad776) stopped writes for good. Three replicas held a committed round and failed
together. The rest went on and sealed a rival, which two mirrors signed. The old leader's held-up requests
then reached the witnesses, a second after the round's last holders had rejoined and truncated it. Taking
a round back assumed that someone still had it, and that mirrors would follow.

Two changes, both needed by `TestRoundThatItsLastHolderDroppedIsTakenBack`: a replica keeps what it
truncates until a later round is saved, and a leader in doubt asks the mirrors after the witnesses. Always
asking them second would be simpler, and would add a round trip to every write.

## Terms at the cosigners, after all

The rules above narrowed the race between a held-up request and the next leader's first round, and did not close it.
The drill met it once in 45 `lost-round` faults (seed 30, 08bb330): all 40 witnesses signed the held-up round just
after the new leader had sealed its own. `TestHeldUpRequestsCannotSplitTheWitnesses` then provoked the even split,
and writes were still stopped after 40 s.

Fencing by term had been turned down for needing a new call and durable state. Both were wrong guesses. A new leader
already has its inherited checkpoint cosigned before it seals, so a term on that request is the promise, at no extra
round trip. And memory is nearly enough, since a restart also closes the connections that held the request up.

| Option | Verdict |
|---|---|
| Excuse the losing round in the checker | The even split would still stop writes. Not done. |
| Requests expire by the witness's own clock | Shuts out slow witnesses that a quorum may need. Not built. |
| A ticket from each witness, which a new leader has it change | Needs no ordering, but adds a round trip to every election. Not built. |
| The Raft term, signed for one cosigner | Chosen. Terms start again when every disk is lost, so a leader under its lease may outbid a 412. |

Keeping dropped rounds and asking mirrors second stay, for stock witnesses.

## "Unknown" from a leader that was there all along

When a forwarded request broke, only a later term's leader could refuse the change, since the request might
still arrive. In an outage that turned 19 refusals into "unknown" (seed 30, 08bb330). The next request now voids the
earlier ones, by a count of lost requests for each sender. A list of void requests would do the same, but has to be
pruned; the count only makes a few innocent requests go round again.

## Doubt that never ended

A term that has leapt stays high, so every later leader took the slow path. With the wait for stragglers added, a
failover's slowest update went from 0.9 to 1.1 s before a leap to 3.1 to 3.7 s after, and replicas that load 4 million
records unevenly leap at their first start. Ending all doubt after a saved round would need proof that no leap came
since, which terms alone do not give. So only the two rules that protect progress end. A leader still saves a round
before it blames a change.

## Two leaps that looked like one

A leap added 2^20 and a random number below 2^20, and a rise of over 2^19 counts as a leap. So if two groups leapt from
one old term, the higher term usually passed for a few elections after the lower: 746 of 1,000 seeded pairs did. A leader
then skipped the two rules above. The same comparison decides whether a refusal with `retry` may end a change's doubt.

| Option | Verdict |
|---|---|
| Name each leap in the Raft log, or in every message | Exact, but changes a stored format and the peers' protocol. Not built. |
| Count any rise of more than a few terms as a leap | Leaders take turns in an outage, so honest refusals would become "unknown" again. Not built. |
| Leap by a random multiple of 2^20 | Chosen. No pair of the 1,000 looks alike, and 1 in 65,536 should. Nothing but the size of the leap changes, so replicas of 0.2.0 read it rightly. |

Cosigners take terms up to 2^62, which leaves room for 2^26 leaps. A leap that lands below a leader's term still does not
show. That leader is in the same position as one that never lost the lead, and takes back what it lacks when it stalls.

The term of the newest open round was kept beside the line, so a failed store could leave it describing a round that was
gone, and an older round then counted as saved since the leap. It is now a field of the point.

## Refused, then saved

`TestRefusedSubmissionIsNeverSaved` wipes the three holders of a committed round together. All five replicas then answer the
survey, so the term does not leap. The new leader refused the change with `retry`, took the round back from a mirror, and saved it.

The wrong guess was that a later leader knows what an earlier one can commit, unless a leap lies between them. Every leap only
describes the past. A round can sit uncommitted on a deposed leader while its successor refuses the change. If a majority then
loses its disks before any other round is saved, the deposed leader has the longest log, and commits it. No fact known at the time
of the refusal excludes that.

| Option | Verdict |
|---|---|
| Leap whenever a majority is unsure | Mends the test, not the case above, and makes every cold start slow. Not built. |
| Name each leap exactly | The same. Not built. |
| Let the leadership that lost the reply refuse | Sound, but two leaderships can share a term and a number, so it rests on random names. Not built. |
| Never refuse a change in doubt, and avoid the doubt | Chosen. No term, leap or random number is left in the argument. |

That rule alone was dropped once before, because outages then answered "unknown" at each handover. Now a follower that has seen no
checkpoint for 2.5 s asks whether the leader takes changes before it sends any. Losing that question leaves no doubt. Always asking
would add a round trip to every write. The price is that a change whose reply was lost is unknown where it used to be refused.
One 100 s drill of each build, with only resets and outages (seed 30, 7 witnesses, on a busy machine), left 318 of 7,460 writes
unknown under 0.3.0 and 606 of 7,443 now. Neither broke a promise, and refusals in long outages stayed quick.
The counts of lost requests stay: they bound how late a request can land, and followers of 0.3.0 rely on them during an upgrade.

Leaps now decide only how wary a new leader is. There too the terms could hide a second leap, once in 65,536 pairs. A leap needs a
start, and starts can be counted exactly, so a leader is wary if it has heard of one since its last saved round.

## How a starting replica tells that its disk is old

This is the rule at release 0.9.0.

A starting replica answers reads once it has caught up with a peer that does. With no such peer, it gives the
cosigners 2 s to say how far they are, and itself 5 s to get there. Then it serves what it has, unless it can tell that its disk is old:

- A peer or a mirror shows a later fully cosigned checkpoint.
- A cosigner shows the record of an upkeep whose head is beyond the replica's log.
- The witnesses have signed two later rounds, so the first was saved. This does not count if the epoch is fenced and a quorum of mirrors has not signed the first.
- They have signed one, the epoch is not fenced, a majority of the replicas answers, and no replica or mirror that answers has that round.

If no quorum of witnesses answers, it goes by the mirrors and by the witnesses that do, and skips the 5 s. With nobody to ask it serves.
A replica that began so, or has had no checkpoint for 2.5 s, does not spare a starting peer these questions.

## Missed replacements

A replica that was cut off during a replacement refuses the new key, and so the log if that key leads. While it knows no leader, it asks
its peers once a second for the replacements that they have applied. A new replica also shows its list, in its TLS certificate, to any peer that
does not take its calls. That peer goes through the list in order, takes each replacement whose signer has a place at that point, and
accepts the connection only if they give the caller a place. Either list is ignored if its sender's log is behind the replica's own, and is not a part of it.

## Departures from the library's contract

Storage writes are asynchronous, so there is no `Advance`: a write's replies go out once it is synced.

| The library asks | Here |
|---|---|
| Store the vote and the commit index. | Only the term is stored. A start spends its vote, and takes only its snapshot as committed. |
| Never use a node's id twice. | A replacement takes the old one's number. To its peers it is a new incarnation with an empty disk. |
| Change the voters only through the log. | They never change. A leader removes and adds a follower locally, behind a stand-in, to forget its acknowledgements. |
| Report a snapshot once it is sent, and any failure. | It is reported when queued. If it is lost, the follower refuses the next probe and gets another. |
| Retry `ReadIndex`, and wait for its index. | It only confirms the lead, and nothing is read at its index. Every heartbeat repeats it. |

## An acknowledgement after a lost disk

An acknowledgement means that the entry is stored. The library would acknowledge a node's committed entries without comparing
them, so a node first makes sure that each new leader has its last committed entry. If the leader has another entry there, or
searches further back, the node drops its Raft log and starts again.

## Admission at release 0.14.0

A new leader seals nothing until its newest checkpoint has a quorum of votes and of mirrors. So a leader that lacks saved
history stalls, cannot fork the witnesses, and [takes that history back](../internal/node/replica/doc.go). It admits nothing before a quorum has cosigned that checkpoint or the one before,
since it judges a transfer's expiry by the witnesses' timestamps, and uses its own clock only within the bounds that those give.

A refusal that blames the change waits until the state that it was judged on is saved, and a majority
has confirmed the leader. It skips the wait only if the saved state and every open round refuse the change alike. So no change is refused for a rival that was then lost, or by a deposed leader.

Once an attempt at a change has had no known outcome, no leader can refuse it: the answer is "saved" or "unknown".
The round that holds the change may lie on a replica that nobody hears, which can lead again if the others lose their disks.
Only saved history ends that doubt. A round of a later leader does, if no replica has started meanwhile. Once the change can never be valid again, any replica refuses it as [`final`](../docs/api.md#writes).

In an outage, a replica asks the leader whether it takes changes before it forwards any, so that it can still refuse them. A forwarded request that was held up in the network cannot land long after its sender gave up on it.

## A start's survey at release 0.14.0

Raft needs a node to remember its votes and acknowledgements, and no node can tell that it has
forgotten some. So each start is a new incarnation with a random name, and is silent until a survey
of its peers ends. With five replicas, it ends on any of these:

| Who answered | Why it is enough |
|---|---|
| All four others | Nobody else knows anything. |
| Three that have caught up since their own start | Any majority that included this node included one of them. |
| Two, and after 1 s a quorum of witnesses that has cosigned nothing beyond what they hold or can fetch | Everything saved is within reach. The term then leaps by 2^20 times a random number from 1 to 65,536, so that what the absent two decided in private gives way. |

Replicas that lost their disks know no term. So a leap starts from the highest that 10 of the answering witnesses [report](../internal/node/witness/doc.go), if that is above the replicas' own.
If the absent two's term never reached 10 of those, the leap can land below it.

The node never votes in the highest term that it heard, nor for a log behind the longest. It does not
stand for election until its own log is that long.

If no such log comes forward, the node copies it from a replica that holds it, and can then stand itself. So a replica that answers and cannot lead holds writes up for about 3 s, and loses nothing.

Every message lists the incarnations that its sender has met. A node that hears a new name forgets that
replica's votes and acknowledgements, and drops its connection. This also covers a leader that the
restarted node could not reach.

## Lost rounds at release 0.14.0

A round is *lost* when it was committed, and the replicas then go on without it. That takes a failure of every replica that
held it: say that one loses its disk while two are cut off. No client has been told that the round is saved. But its leader may
already have shown it to the cosigners, and those requests can arrive late. A witness that votes for the lost round
will not vote for the new leader's *rival* round. If too many voted for each, neither would get a quorum, and writes would stop.
In an epoch of the old kind, the same goes for cosignatures, and for mirrors.

**The new leader shuts the old one out first.** Cosigners refuse [earlier terms](../internal/node/witness/doc.go). Before a new leader seals anything, it has a quorum
vote for the checkpoint that it inherited. That quorum has not voted for the lost round and now never will, so it is free for the rival.

**Nobody can pass a lost round on.** A cosigner that has heard a term is not moved by a request with none.

**Stock witnesses go last.** They know no terms, so they cannot be shut out. A leader therefore shows them a round only when a
quorum of mirrors has cosigned it, unless it cannot get there without them. The new leader cannot get its mirrors without taking such a round back.

**A round that cosigners hold is taken back.** A leader that stalls, or whose term has leapt, asks the cosigners where they are.
It fetches what it lacks from any replica or mirror, checks it as a follower would, and commits it again. If only a few cosigners
hold the round, the leader looks for a copy for 5 s and then goes on. Those few cosign the rival, and vote again once the log has reached the lost round's size.
In an epoch of the old kind, and if they are stock ones, they sign nothing more until the next epoch, which an upkeep can open. A fetched round replaces an open one only if a quorum of witnesses has it, or an upkeep record says so.
If more than a quorum can spare have voted for it, writes wait for a copy or an upkeep.
So that a copy exists, a replica keeps any round that it drops in `dropped/`, until a later one is saved.

**A paused leader stays quiet.** A leader writes to a cosigner only if a majority of replicas has answered it within the last
500 ms plus a round trip. Replicas that go on without it wait twice as long first.

**After a leap, the new leader seals a round at once**, even an empty one, so that a late request finds every cosigner past the lost round's start.
In an epoch of the old kind it shows that round to the witnesses before the mirrors, so that the mirrors cannot end up on a branch that the witnesses refuse.

These rules keep a quorum of honest cosigners on one branch. Writes can still stop until a [recovery](../docs/refusals.md) if further faults
come on top of the lost round, and nothing saved is lost then:

- Cosigners of the new leader's quorum lose their disks before the rival reaches them.
- The first round after the leap is itself lost, after stock witnesses have seen it.
