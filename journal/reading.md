# Proving RDAP, WHOIS and history

All figures are from a shared 32-core machine at a load of 60 to 115, so only ratios within a run mean much.

## What a proof covers

A proof attached to an answer says nothing about the text beside it. Two ways to tie them:

| Option | Outcome |
|---|---|
| Parse the visible answer and compare its facts with the proof's | Not built. It needs a second RPSL and RDAP reader, and whatever that reader skips can be altered. |
| Write the answer again from the proof, and compare | Chosen. Server and verifier run one function. The price is that the wording is part of the proof's version. |

## What every answer carries

A native answer only names its checkpoint, and the client fetches the cosignatures once. A saved RDAP or
WHOIS answer must verify alone, so it carries them, and after a recovery the epoch records too. That
part is deflated once per checkpoint. The rest is appended to pooled buffers, with no
`encoding/json` structures: a guess that garbage would dominate beside a 4M-record heap, not a comparison.

| 4M records, 128 connections, two runs | Bytes | Answers/s | Replica CPU, µs |
|---|---|---|---|
| native | 1,778 | 95,000; 78,000 | 54; 62 |
| RDAP | 8,335 | 66,000; 65,000 | 86; 86 |
| WHOIS | 6,844 | 84,000; 118,000 | 78; 79 |

After one recovery the demo's answers had 15,741 and 14,353 bytes. Records add up with each epoch, so
past 32 KiB they are left to the trust file. The rate after a recovery was not measured.

## WHOIS text

Debian's client prints a warning line into the output when it is given RIPE flags for a server it
does not know, so the verifier skips exactly that line. Values are broken at 1,024 bytes in case a
client breaks long lines itself, which would let a holder's text begin a line. Paging is part of the
key (`after=`), because a stock client has no flag for it.

`-M` merges a page of records with a page of holdings. The first version began the holdings at the cursor's
address, so with `limit=1` one holding filled every page and the list never ended. The test that pages at
several sizes found it.

## The index for history

A history wants entries whose range *overlaps* the query. A Bloom filter of prefixes would need a probe for
each covering length, and cannot find what lies inside, so it was not built. A filter is instead the chunk's
sorted spans, rounded outwards until they fit.

| Chunk | Size | False passes | Probe |
|---|---|---|---|
| Generated 6M history (only 40,000 records, so 87% of probes are true) | 0.05 B a change, before the per-block spans | 0.7% | 4 µs |
| 56,000 changes spread evenly over 4M records and 30,000 holders | 0.90 B a change, without them | 17% | 13 µs |

The second row is the weak spot: on such a log a quiet address's whole history reads a sixth of the chunks,
over many requests. Real traffic is far less even. The 600M history was not measured.

Import chunks were the slowest case, at 64 MB each. One more span for each block and lane lets a search skip
most of a sorted import: `cadastre history` of an address went from 484 to 111 ms on LACNIC's data, and
from 1,072 to 294 ms on 4M records. The open chunk has no filter, and is always read.

## What a recovery set aside

Replicas did not have the verdicts, and a mark on a replica's word would let it pass a forgery off as kept.
The seed now carries them. They are in order of index under the signed quarantine root, so two neighbours
prove absence as well. Sending the whole list instead would grow with the attack.

Completeness is not proven. That would need each object's chain of entries in the state, which would
make one change depend on another's index.

## History on a long log

The first measurement on a long log used 30 million changes to 2.2 million records, and records drawn evenly from an
export, on six shared cores. The expected weak spot, false passes, was not what showed: a quiet address took 0.04 to 0.1 s.
But an ordinary record, with those that cover it, appears about once a chunk, and each appearance cost the whole chunk.

| Three runs each, alternately | One filter a chunk | With a fine filter for its blocks |
|---|---|---|
| Newest 20 entries: the median of 15 records | 0.44, 0.53, 0.60 s | 0.12, 0.14, 0.17 s |
| All 593 entries of one record | 12.5, 12.6, 14.1 s | 2.3, 2.2, 2.8 s |
| The index, with the lists of IDs | 23 MB | 74 MB |

Both listed the same entries. The fine filter is a second file, and not a new version of the first, so that a quiet
address reads no more than before, and an upgraded replica is never without an index.

The opposite case, a record with 18 million edits, kept 5 KB of proofs for each entry until the end: 1 GB for
200,000. The command now takes a page at a time, and 300,000 take 56 MiB. The replica spent 64% of its time proving the
same two verdicts for each entry, and now shares that proof. 50,000 entries went from 8.8, 8.8 and 10.1 s to 5.6, 6.4 and 5.8 s.
What is left is mostly the client's signatures and JSON, on one core.

Four histories at once first seemed to hold lookups up, to a p99 of 250 ms. They came from the load's own address, and had
taken all of its turns. From another address the p99 was 8.5 and 9.6 ms, against 1.5 to 4.1 with none.

Still poor: a recovery's seed has no index. Until that is built, a quiet address reads the whole log, which took 20 s here.

## What a page of history costs, at release 0.14.0

A request for history counts as one lookup for each 16 entries read, 100 for each returned, and one for each 256 bytes of verdicts' ranges.
