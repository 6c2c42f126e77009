# The margin when a leader freezes

## The problem

With the 25th witness W = 250 ms away and mirrors 100 ms away, a [round](round.md) takes D = 630 ms. In 0.8.0 the slowest update took up to 2.03 s when the leader froze.

```text
an update just misses a seal
│ the round before: D │ its own round: up to D │ silence: E │ the lost trip again: W │ saved
                                        the leader freezes
```

That is 1.85 s for E = 300 ms, or 350 if the next replica in turn is lost too. An update that waits for a round which the new leader must start again pays the same.
Traces of each round's milestones showed this sum, and one trip more. Reading the client showed two further waits.

| Cause | Cost | Now |
|---|---|---|
| A new leader has three calls open at a witness: its vote, the escrowed note and the question about holds. Two connections were kept. | A handshake: a traced last step took 514 ms | Three are kept |
| A client that found its replica silent and the other in an election gave up, and compared again. Or it asked the new leader, whose status waits for cosigners. | Up to 500 ms, and then D for missing the first round | The write waits out the election at the live replica |
| A replica froze between its reply and the fetch of the head | 3 s | Others are asked for the head after 200 ms |
| The silence before an election | 300 ms | 175, only where rounds take 450 to 900 ms and no heartbeat was missed for 10 s |

The gains are from traces and arithmetic. Only their sum was measured. The client's waits shrank with E, from 550 ms to 350, or its write would miss the first round.

## What 0.9.0 did not build

- **A short silence for all.** A starved leader is often silent for 200 ms, and giving it up puts every change under way in doubt. Near cosigners leave over a second to spare, so they would pay that for nothing.
- **A follower that repeats the lost trip during the silence.** It gains about 75 ms more. But it would write to cosigners with no lease, and the new leader would have to seal before it has votes under its own term.
- **Overlapping rounds.** Only they can reach 1.5 s, or 1.2 s with no fault, since 2D is 1.26. A starting replica infers what is saved from there being one open round.

## The slow runs of 0.9.0

One kill at 2,000 updates a second took 2.67 s, on a host that withheld processor time. Its logs were not kept.
Twenty traced kills at that rate, on a shared machine with a load average near 30, took 1.48 to 1.93 s.

Five freezes there took 1.55 to 2.10 s. In the slowest, only one follower found the leader steady, so E was 300 ms. Rounds took up to 700 ms, and 140 ms
passed between the first quorum and the next round, in which 2,400 waiting requests were admitted one by one. Admitting them by parcel was not tried.

After the last fixes to overloads, 4 of 12 faults at that rate passed 2 s on a quiet machine, by up to 245 ms. Those fixes lengthen the pause between tries to about 30 ms there.
Whether they or chance made the difference from 1 of 12 is not known.

Those runs sent for as little as 5 s. The first set took 1.41 to 1.76 s at 200 a second, and 1.57 to 1.90 at 2,000 but for that kill. The second took 1.54 to 2.25.
With 7 s again, 2 of 12 passed 2 s even at 200 a second, and 4 of 12 at the peak. All six had a silent leader, and kills were no slower than before. So the first suspect is 8a076c19, which keeps a call to a silent leader open.

## The timeline of those runs

Traces of all processes on one clock, at 2,000 a second on a machine with a load average of 25 to 70, cleared that suspect: calls were given up when the term changed.
This is one run of 2.04 s, in milliseconds from the freeze of a site.

```text
-452   -440        0       214          473             819                        1535  1586
sent   the round   freeze  new leader   its inherited   1,900 requests admitted    saved  receipt
       before it is sealed              round is saved  one by one, and sealed
```

| Part | Traced | Floor |
|---|---|---|
| Detection and election | 150 to 400 ms | 175, or 225 for a site |
| The inherited round | 260 to 810 | W to D, by where it stood |
| Admitting those that waited | 100 to 370 | 0, if done during a trip |
| The update's own round | 640 to 750 | D |
| A round more, for a write that was sent just after the freeze | In 2 of 6 runs | 0 |

The last had two likely causes. Each write had to be late at the frozen replica by itself, and then waited for any comparison that was under way. And a new leader's status waits 500 ms for its
cosigners, so clients took it for silent too. But with all that gone, the floor of rounds in turn is still 2D + W + E = 1.69 to 1.86 s. So the design was the limit.

## Rounds that overlap

| The next round is sealed | Between seals, P | No fault: P + D | Silent leader: and W + E | Open rounds |
|---|---|---|---|---|
| When the last is saved | 630 ms | 1.26 s | 1.69 to 1.86 s | 1 |
| **When it is escrowed** | 370 | 1.00 | 1.43 to 1.60 | 2 |
| When it has its votes | 270 | 0.90 | 1.33 to 1.50 | 3 |

The last row was not built. It gains 100 ms, but two rounds could have votes and no copy that a mirror has signed for, which the rules for lost rounds do not cover.
In the chosen one, the earlier round is escrowed and so can have no rival. No message or format changes, since a vote already carried the last round's escrowed note.

- **The later round never waits for the earlier.** The first plan held its votes back from the mirrors until the earlier was saved. But anyone can collect votes that were cast, and relay
  an escrowed note. Witnesses would then be past the earlier round, and the leader would wait for ever. Now the earlier note is committed if it comes, and the later one covers it if not.
- **A new leader saves the earlier round from the replies to its first votes.** If it asked only for its tip, the oldest update would take 2P + W + E + D, or 1.8 s and more.
  The same replies give it the witnesses' time. So it admits the waiting requests, by parcel, while the mirrors cosign, and the gap of 100 to 370 ms became 4 to 70.
- **Only slow rounds overlap.** With near cosigners the pace sets the wait, and on slow disks the second commit would delay the first round's note.
- **What a start infers, which the first build got wrong.** A replica or follower that starts serves nothing until it has the note of a round that witnesses have gone beyond. That note used to reach the mirrors
  with the next round's entries, which now leave before it exists. A model that checked the promises found a replica that so answered no read, with all cosigners up. The note now goes beside the next round's votes.
  Liars that vote for one round and withhold their cosignatures from the one before can also leave it with no note at all. Counting only the round before that would be exact, but would let an old disk serve a round more.
  So that is done only if a quorum of mirrors has cosigned the later round and lacks the note. A first try went by the replica's own open rounds, which it does not have without a majority.

Overlap was also forced on every round, for the replica's tests, the fault tests of a round and the outside recorder. That struck at each step of a round, and found no violation in 127,963 operations.
With 0.8.0 among the nodes, it found none in 65,392. The gains were [measured](../docs/figures.md#serving) only together. By arithmetic, the overlap gives 260 ms, and makes a missed round cost 370 ms in place of 630.

The run of 1.74 s was not traced. On the shared machine, at a load average of 55 to 80, 14 losses of power took 1.36 to 1.95 s, and one 2.56 s with some updates not saved. In the slow ones that were read, resent writes
reached the new leader after its first seal, and so paid P again, or the election took 370 to 440 ms. A starved machine still uses up any margin.

Three later runs of e4ed9c57 had no rival, and hosts that withheld 1.4, 4 and 24% of all cores. The last was stopped by its time limit before its final case.

| The slowest update, in seconds | 200 a second | 2,000 a second |
|---|---|---|
| No fault | 1.04, 1.04, 1.35 | 1.14, 1.34 |
| Killed | 1.27, 1.12, 1.52 | 1.40, 1.44, **2.43** |
| Frozen | 1.28, 1.38, 1.35 | 1.89, 1.41, 1.61 |
| A site frozen | 1.35, 1.46, 1.49 | 1.26, 1.34, 1.48 |
| A site without power | 1.38, 1.93, 1.75 | 1.54, 1.79, 1.70 |

None was traced. A site without power is often the slowest, even at 200 a second, and whether its loss or its return costs that is not known.
