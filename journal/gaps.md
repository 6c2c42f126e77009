# A replay says what it went without

**Problem.** A result stood for "every signature of the first N entries is checked", and the holes that it had were
kept beside it, by the reader. The two were made by different reads of sources that can change between reads. So an entry
could be a hole for one and present for the other, in either direction, and six bugs came of that.

**Design.** The scan reports the nil entries of each chunk, and `replay.Result.Gaps` is their sum. It is saved with the result.

1. A replay that meets an entry in the gaps of the result that it builds on fails with `ErrFilled`. That entry's signatures were never checked.
2. After its replay, an audit proves every chunk that this run has not read. It goes on only if the log's holes are exactly the result's gaps.
3. If either check fails, the audit drops its progress and replays afresh. That needs neither check, so a source that keeps changing cannot make it loop.
4. Later passes of one audit (`--irregular void`, seals) read through `Log.Again`, which keeps the first pass's holes out and fails on a new one.

| Option | Why it lost |
|---|---|
| Count the entries of a filled hole as fresh, and go on | The signatures would be right, but the saved state, the documents' tally and the waypoints were all made without those entries |
| Keep every hole that was ever seen out for good | It gives up entries that a source holds |
| Read the old part only after the seed is announced | The record is signed by then, and cannot give up what turns out to be lost |

**Cost.** A resumed audit or recovery reads and hashes the whole log once, where it read three tiles in a million entries.
It checks no signature and applies nothing for that part. The monitor, which audits every ten minutes and certifies
nothing, keeps the quick probe. Saved replays are of version 4, and older ones are read only by `explain`.
