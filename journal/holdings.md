# Holders and holdings at the speed of a fleet

## Problem

With 32 workers, 600M changes are scanned in 8 s. Their 12M ordered entries all go to the coordinator, whose [holdings](stages.md#holdings) needed about 14 s for them.
The aim was 4 s on 6 cores, from the workers' replies to the effects, with no goroutine above 3 s.

The profile was flat. Each entry was sent whole, parsed a second time into four objects on the heap, and passed through the rules' general code for ranges.

The figures below are for the ordered entries of the full standard history, fed to the coordinator's pipeline from memory, on 6 threads of a Zen 5 machine under a load of 60 to 190.
They leave out the network. Processor times there differ by a fifth from one minute to the next, so each comparison is of two builds that ran at the same time.
`BenchmarkFullSizeHoldings` in `internal/drill/history` does much the same, without the documents and the judge.

## Roofline

These floors are estimates.

| For each entry | Before | Now | Floor |
|---|---|---|---|
| Bytes sent | 260 | 104 | About 45: documents' hashes, new keys, stamps, ranges and numbers |
| Bytes allocated | 440 | 72 | About 30: the state's growth, and the documents' keys |
| Processor time, ns | 5,170 | 2,240 | About 400 on a quiet core: 26 cache lines at 10 ns when they overlap, and the instructions |
| Seconds on 6 threads that had priority | not measured | 4.2 to 4.4 | 0.8 |

The busiest goroutine, IPv4's, takes 2.4 s. Each shard of the holders takes 1.5 s, and the join 1.3 s. A quarter of the time is spent waiting for cache lines that are fetched ahead.

## What was built

The scan has already parsed each change. It now keeps a transfer or a change to a contact as a *routine*: 48 bytes with no pointer, and a run of 32-byte names (b672167).
A routine has no ID. That is computed again for a skip, or if a party has ever withdrawn a transfer. Anything odd, such as a trustee's signature, is sent whole as before.

| Taken out alone | ns an entry without it | With it |
|---|---|---|
| The transfer of a whole holding overwrites it in place, if it is sure to succeed | 5,190 | 2,250 |
| The rules apply a change to a contact from borrowed memory | 3,520 | 2,080 |
| Routines are fetched 32 at a time | 2,720 | 2,160 |
| A holder remembers its last signer's roles | 2,660 | 2,140 |

The first two rows overstate their gains, since a routine that takes the general path must also be hashed again.

The quick transfer is the only rule that is written twice. It refuses nothing: whatever it is not sure of goes to the rules. Of 44 mutations of it and of the routines,
a random market of whole holdings killed 30. The other 14 needed cases of their own, each one step from a sound routine, which kill them all.

A worker sends each name once a span. The coordinator unpacks only 48 chunks ahead of the holdings (516da44), which cut what it allocates from 3.5 to 1.2 GB. We expected
that to save time too, and it saved none here. It is kept for machines where new memory costs 4 ns a byte.

At 20M changes, the stage and the judge together went from 10.0 to 4.3 s of processor on `short-lived-keys`, and from 6.1 to 4.4 s on `long-chains`.

## Not kept, or not built

| Option | Outcome |
|---|---|
| 2 or 4 shards of holders, in place of 8 | 2,120 and 2,040 ns, against 2,100. With 2 the shards bind. |
| Groups of 64 | No difference |
| A quick path for contacts that bypasses the rules | Not built. The rules take an eighth of the stage for them, and would be written twice. |
| Splitting IPv4 by address | Not built, since its goroutine no longer binds |
| Names that last from span to span | Not built. It would halve the bytes again, but a reply could then be read only with that worker's earlier ones, some of which are lost or duplicates. |
| Shards of holders on the workers | Not built. The stage now takes half as long as the scan that it overlaps. |
