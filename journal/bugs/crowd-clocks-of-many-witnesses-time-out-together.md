# A trustee on a narrow link heard the clocks of none of 700 witnesses

**Found by** the first run of the board's incident with 1,000 witnesses, and a count of a trustee's bytes by path with 200.

**How it showed.** The trustee at 15 Mbit/s fetched no chunk for as long as that run lasted. Its host was overloaded too, so the proof is the test: of 250 witnesses whose rows the link carries in 125 s, none was heard.

**Cause.** An audit asked every witness for all its rows at once. Each has up to 434 kB in a page, and a call has 75 s. The replies shared the link evenly, so past about 300 pages all ran out of time together, and the next audit began again.

**Fix.** 48 such fetches run at once, and each one's time starts with its turn. A witness that sends nothing for 2 s loses its turn, and is still heard. A fetch that only brings a file up to date takes no turn, so nothing is added while writes are stopped, or with the usual 40.

**Cost.** Witnesses that drip can hold each turn for up to 3 minutes, in a directory's first audit. The bytes are as many as before: see [the whole recovery](../recovery-among-a-thousand-witnesses.md).

**Test.** `TestTheRowsOfManyWitnessesCrossANarrowLinkInItsOwnTime`.

**Still open.** The fix passes its test, and [did not hold](../recovery-among-a-thousand-witnesses.md#one-more-run) with 1,000 real witnesses. No test shows that yet, only the benchmark.
