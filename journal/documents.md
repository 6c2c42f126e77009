# Documents after writes resume, and time until whole

## The problem

A recovery hashed every copy of every document before it wrote the seed, and fetched lost ones with one request each:
68 s for 1,240 from mirrors 50 ms away. Real evidence is a PDF, so six million documents outweigh the log. No verdict
depends on one. Afterwards, a new replica indexed its history on half a core.

All times here are from a 32-core machine with a load average of 50 to 190. Processor times and counts can be compared.
Wall times vary by half from run to run.

## Documents

`cadastre-drill bench recover` on 6M changes with `--document-size 32768`: 2.1 GB a copy, which takes 0.5 to 0.7 s to read.

| Lever | Without | With |
|---|---|---|
| Hard links are read once, and keys are matched in order, without a map | 33 to 36 s of processor time | 22 to 27 s; 18 to 20 s with small documents |
| Large packs are read after the seed | seed at 3.6, 5.1 and 4.8 s | 3.7, 2.8 and 4.0 s. In later runs 4.8, 3.4 and 3.3 s, against 5.5, 3.5 and 3.5 s with small documents. |
| Lost documents come in packs | one request each | 2 requests for 126; 0.24 s for 1,246 from 50 ms away |
| A source that drips loses its turn | up to 5 minutes a pack | 1 s, once |

The first guess was that moving the work after the seed was enough. It made the whole job no faster: replicas on the same
machine started slowly, most likely because their flushes waited behind the reading.

| From the seed to the first update | Seconds |
|---|---|
| Small documents | 0.5 to 1.1 |
| All packs at once, straight away (bc7babe) | 2.8, 1.5, 2.5 |
| 4 at once, after 0.6 s | 1.1, 1.0, but the report took 4.5 to 5.7 s more |
| 8 at once, after 0.6 s | 2.5, 1.0, 2.8, 3.6, 1.5 |
| 8 at once, when no replica says that it is starting (chosen) | 1.2, 1.4, 1.0 |

The report was then final at 7.5 to 10.7 s, which is about 1.5 times the plain recovery plus one reading. Three seconds
after they start, five replicas begin to copy the same documents to the same disk.

Not built:

- Asking a second mirror beside a slow one. It would double the traffic on an honest slow link. Taking turns costs one
  round trip, since the next source starts at the first document that is still wanted.
- Comparing separate copies with one that was hashed. Each must still be read, and that takes longer than hashing on idle cores.
- Saving the keys that are still to check. That is 240 MB at full size, written while writes are stopped. Progress
  holds only their spans, and a later run reads the keys from the log. That also lets an audit resume with any number missing.

## The index

`BenchmarkBuild`, in processor time for each entry.

| Lever | Nanoseconds |
|---|---|
| Before | 1,040 |
| Sorting by radix, writing codes a byte at a time, and no flush for files that have checksums | 805 |
| Also taking record changes from the columns | 595 |

With a backlog it now works on half the cores without rest, and starts after 1 s and not 15. With `--until-whole` at 6M
changes, a new replica took 30.9 s before, and 7.2 and 8.6 s after. Three of those seconds are the pause before it refills.
A wiped mirror takes 5.5 to 5.9 s, as before. The other half of the cores is left because a goroutine that yields still
keeps its core from polling the network. Whether that is enough is not shown: one client's p99 was 7.6 and 14.8 ms during
the filling, and 5.2 and 3.3 ms afterwards.
