# What a mirror demands, and how it leaves a dead branch

The rules here were argued and then tested. Only the last point was a question of speed.

**The previous round.** The design has a mirror cosign a round only after storing the previous round's witness
cosignatures. Read strictly, that deadlocks: a leader can die after a mirror has cosigned round M and before the
witnesses have, and its successor may go straight to a later round N. So the rule is "cosignatures for M or anything
later". The new leader then sends N's own, which costs that one round a wait for the witnesses. A mirror still never
signs more than one round beyond a witnessed checkpoint that it stores.

**Documents of saved entries.** Demanding every document would strand a mirror that was away while a holder erased its
personal data, since the leader no longer has it. The mirror demands documents only beyond the newest fully cosigned
checkpoint. Below that, a quorum of mirrors has already vouched for them.

**Damage.** A mirror that found an old segment damaged could stop cosigning until it was repaired. But after an attack
that damages every copy somewhere, only the recovered replicas can repair the mirrors, and they cannot start until the
mirrors cosign. So only a mirror that never held the entries, one started from a seed, waits.

**Dead branches.** A mirror cannot find by itself where its branch leaves a recovery's head: the record has only a root.
One option was an unauthenticated call with a proof of the exact fork, which holes on either side complicate. The other,
chosen, lets the new log key name the size. A thief of that key gains nothing: the mirror refuses to go below what it
has cosigned in the epoch, and keeps the old log by hard link in any case.

**Departures from tlog-mirror.** The specification has a mirror retain its pending checkpoint. Ours keeps it in memory,
which saves two fsyncs a round; nothing has been signed for it, and the client is told to send it again. Entries in holes
are left out of uploads, for which the specification has no provision.

**A damaged mirror was slow, not only short.** With every copy damaged, recovering 60,000 changes took 48 s on a shared
machine, and the run burned four minutes of CPU, almost none of it in the recovery. Each request for a tile of a chunk
whose stored hashes were wrong made the mirror decode and hash the whole chunk again, in case only the hashes were wrong.
Keeping that result for ten seconds brought the same recovery to 4.8 s.

## Refilling an empty node

All on six shared cores that also ran the rest of the cluster.

**A wiped replica** served after 5 s, but took 11 s for each segment: two hours for 600 million changes, by extrapolation. Five of
those seconds were the rest between routine checks. A peer that served an import spent 55% of its time in gzip, and 38% reading,
because it decoded each block once for each of its eight tiles. Now the client asks for Zstandard, the server keeps a block until its
tiles are taken, absent segments get no rest, and a chunk is fetched while the last is encoded. Readers of tiles gain too.

| Three runs each, alternately, in seconds | Before | After |
|---|---|---|
| A wiped replica's archive is complete, 6 million changes | 87, 88, 89 | 51, 41, 48 |
| `watch --from 0 --once` on that log | 36, 28, 33 | 18, 22, 23 |
| `backup` from a URL, 4 million imported records | 16.6, 16.6, 15.6 | 11.1, 10.9, 14.5 |

The replica's own CPU time did not fall: much of it is compressing each segment again. Sending segment files as they are would
avoid that. It was not built, since it needs a new call, and a bound on what a hostile peer may pad a file with.

**A wiped mirror** took the leader's feed faster than it could seal. After 50 s of a 23.5-million-entry log, 89 chunks were waiting, and
the number was still growing. Each holds its hashes in memory and a descriptor. The mirror now delays its 202 while more than 32 wait.
The wait is not in `Append`, because a live round must never wait for sealing.

| | Before | After |
|---|---|---|
| 20 million changes: peak memory | 1.8, 1.5 GiB | 0.8 GiB |
| Seconds until it holds every entry | 63, 66 | 94 |
| 6 million changes, three runs each, alternately: seconds | 24, 24, 29 | 31, 32, 32 |

So the feed is slower, and that is the price of a bound. Before, the clock stopped with about a quarter of the log unsealed.

## The leader's calls at release 0.14.0

The leader calls `/add-checkpoint`, `/add-cosigned` and `/add-documents` at once, then `/add-entries`, and `/add-votes` as soon as it has the votes. The later of those two gets the cosignature.
While the votes [wait for a copy](../internal/node/replica/doc.go), `/add-entries` does not wait for the replies. If a proxy refuses a large body, the leader sends it in parts, of 1 MiB down to 16 KiB.

## Dead branches at release 0.14.0

**Dead branches.** A recovery's head, or a round that replaces a lost one, may leave out entries that a mirror holds. The log key then compares trees
with the mirror, calls `/rewind` with the size that they share, and uploads from there. The call itself drops nothing. The
mirror cuts its log where the proven packages from that size on first differ from it, and keeps the whole log under `branches/` first. So no
entry of the epoch's head can be cut. Where there are votes, it cuts only for a round that has them. What that replaces can never be saved, so past 64 branches it keeps no copy and goes on.
It refuses, with 403, to rewind:

- anything that it has cosigned or seen witnessed in the open epoch;
- the last fully cosigned checkpoint that it was shown in any epoch, unless a later recovery gave up a branch or has a shorter head.

If the chunk at the cut is damaged and no peer can repair it, the mirror rewinds to the chunk's start. That may go below these bounds only before its first cosignature in a recovery's epoch.
