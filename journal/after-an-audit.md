# What comes after an audit: rulings, questions, seals and distant sources

## Problem

Only the cold recovery had been tuned at full size. Timing every other command that reads the log showed five gaps. Figures
for 600 million changes are single runs on 32 Zen 3 cores, where a cold recovery took 61 s before and 66 s in the later run. The rest are from a
machine with a load average of 100 to 300, so they show direction and not size.

| Gap | Cause | Change | Before | After |
|---|---|---|---|---|
| An audit took 1.5 recoveries | Each of 16 shards walked the whole saved state, at each waypoint | One walk, in parts, on all cores | 93.5 s | 64 s, 67 s |
| Trying a ruling | The same; and the progress and the waypoint were read in turn | Also read both at once, and save while dating | 11.2 s, changing no verdict | 8.6 s |
| `explain key:` | Every chunk was read, and the whole state loaded | Notes on each chunk, and a state without records | 16.7 s | 1.0 to 2.4 s |
| `explain` with a million verdicts | Decoding 262,144 changes from JSON | Describe them again from the ledger | holder 1.6, resource 2.2, key 3.0 s | 0.8, 0.8, 0.25 s |
| Mirrors 50 ms away | Each hasty read had its own cache of hashes, so a proof fetched one tile at every level | One cache; keep proven tiles and the last chunk | 5.0 s from seed to new epoch | 0.2 s |
| `watch --from 0`, 6 million | Tiles, 4,096 entries at a time, on one core | Stored chunks, eight at a time | over 40 s | 5.1 s |

## Choices

- **Notes are per chunk, and taken by the audit.** A median holder signs about 300 changes in six years, which fall in 3% of the
  chunks but a third of the segments. Building notes at the first question would leave that question as slow as before, and it may be
  the only one. They cost 231 MB at full size. A recovery takes none, since writes are stopped meanwhile. The replicas' history
  index cannot serve: it is on suspect disks, and has no keys.
- **The state without records is a file of its own** (112 MB). Skipping the records' blocks in the progress needs no file, but
  what is left could not be checked against a root.
- **The benchmark audits a past registry** to put an hour of traffic after the audit. It cuts copies back and refills the witnesses.
  Appending 7.2 million changes would need the generator's whole state, and would have no planted answers.

## Seals

A slice verified its signatures again and looked for irregular changes, which were about 6% and 11% of a scan's processor time. It also
compared all ten copies of each chunk again. None of that is done now. A full scan of 600 million changes had checked 99.7% of the seals after 857 s,
on 27 cores on average: 116 s for the replay with every copy, and then 950,000 entries a second. The time goes to cache misses in the trie and to SHA-256.

Wrong guess: that more slices are always better. With 1.3 million records and 20 million changes, starting 32 slices one after
another took as long as all their work, and 13 cores were busy. A slice is now made longer if it was slow to start; that was not measured alone.

## Left

- A ruling's 8.6 s are 2.3 to read the progress, of which only the bad signatures are needed; 4.1 to replay 6% of the log and build the trie; and 2 to save.
  Three seconds would need a state that is stored as differences.
- A replay that goes on from saved state uses no workers. They would first need their shards' records, which is most of its time.
- A question about a holder who has record changes to sign again loads the whole state: 1.7 s.
- At 30 million changes a new replica is whole in 15.6 s and a wiped mirror in 8.5 s. Indexing should explain 2 s of that difference. The rest is not understood.
