# Replaying on all cores

This is the engine of 0.1.0 to 0.3.0. [The stages](stages.md) replaced it.

## Problem

Signatures parallelize freely, but the rules are sequential. At 600M changes in 120 s there are
6.4 µs of core time for each change, and 0.2 µs for anything that runs on one core. Applying a change
to the Merkle trie takes 9 to 18 µs (`state-trie.md`), so the live path could not be reused as it is.

## Options

| Option | Outcome |
|---|---|
| Everything in order on the trie | Kept for short tails and for `audit --follow`, where seals must be checked. About 90 minutes for 600M, by extrapolation. |
| Lanes by address region, as the design says | Not built. One busy block would fill one lane, and a record that spans regions needs its verdict merged. |
| Lanes by hash of the record's name | **Chosen.** Records never conflict, so nothing is merged, and one holder's traffic spreads like any other. |
| One shared, versioned view of holdings | Not built: it needs a barrier or a lock between the ordered stage and the lanes. |
| Each lane follows the holders and holdings itself | **Chosen.** No lock. It was 2.6 s of 148 s of CPU with 16 lanes, which is why there are at most 16. |
| A transfer visits the records that it drops | Needs an interval index in every lane. Instead it leaves its index on the addresses, and a record catches up when touched. That works because a dropped record's tombstone has its own stamp, not the transfer's. |

Both engines call the same functions in `rules`. The scenarios and the reference model run both.

## Following the bottleneck

A replay of 20M changes with signatures and hashing switched off by a throwaway harness, 8 workers, on
a shared machine. CPU time for each change, three runs:

| Version | ns |
|---|---|
| First version (f0f8fe5) | 2,319, 2,563, 2,591 |
| Hand-over between cores cut from about 330 to 175 bytes; lanes fetch 32 records before using them | 1,727, 1,816, 1,894 |
| Also a hand-written skip over a record's fields | 1,730, 1,870 (two runs) |

The last was within the noise and could panic on a damaged record, so it was dropped without a commit.
We had guessed 0.6 µs for a lane and measured 1.6: half was cache misses that the guess had counted as one.

## At full size

The first cold run of 600M changes on a Zen 5 machine took 188 s and 5,130 s of CPU, while
`crypto/ed25519.Verify` ran at 399,000 a second, two thirds of what that hardware does when its host is
quiet. In a profile of the first minute, signatures were 37% of the CPU, lanes 24%, parsing and IDs 15%,
and reading and hashing the log 12%. A tenth of all samples were in map probes.

That pointed at address translation: 2 MiB of a 7 GB heap was in huge pages, because the system gives
them only on request. With `internal/memory` asking, 97% was. The first 25 s of the same recovery, one
run each on a shared machine, cost 7.2 µs of CPU an entry against 8.2.

Two costs showed only with a large quarantine or a long rewrite. Writing findings and the certificate
took 5.0 s for 205,000 verdicts, and 1.7 s once spread over the cores. Comparing a rewritten backup was
12 s of a 19 s outage after an audit, so the audit now remembers that comparison.

## From 6.5 µs a change to the goal

600M changes took 144 s, against a goal of 120. The work was done on 60M changes with 4.4M records, on a
shared Zen 5 machine where repeats differed by up to a fifth, mostly on 12 cores and with a throwaway harness
that calls `replay.Run`. The signature code was being rewritten at the same time, so single steps were compared
in profiles, or with signatures off. At the start (67fed57, 32 cores) the 391 s of CPU were: signatures 140,
lanes 86, hashing the log 35, parsing 33, decoding segments 20, IDs 15, comparing the rewritten backup 15.

| Kept | Before | After |
|---|---|---|
| Lanes look up records and editors in steps, 64 changes at once, in a table of their own (`shelf.go`) | 21.9 s in `fetch`, 7.7 in `authorize` | 13.6, 3.5 |
| An edit skips the rows before its field, and varints are read eight bytes at a time | 27.1 s in `Editor.Write` | 18.2 |
| Text is checked eight bytes at a time, and ranges are decoded in place | 21.0 s in `Decode` | 16.7 |
| Those three together, with signatures and hashing off | 2,312 ns a change | 1,795 |
| A lane's small arrays get cache lines of their own (38M changes; the next row was in the same build) | 38.9, 32.6 s in lanes | 29.1, 26.3 |
| Workers prepare ordered changes, and their contacts are fetched in groups | 3.9, 3.5 s on the one ordered core | 2.6, 2.5 |
| Past a rewritten copy's end, only changes with a stray's stamp are hashed | 14.9 s | 7.3 |
| The trie's sorted runs are cut into parts and joined on all cores | 3.0 s after the last chunk | 2.2 |
| A snapshot is linked in reused memory and only its packs are allocated: five loads at once | 4.2, 4.6, 4.4 s | 2.7, 3.1, 2.9 |
| Skips are parsed, judged and written on three cores, and directories are scanned for documents at once: `long-chains`, 15M | 11.8, 9.6 s | 8.5, 9.6 |

The last is within the noise at that size. It was kept because the profile shows its longest step falling from
1.5 s to 1.0, and that step grows with the quarantine.

| Tried and dropped | Result |
|---|---|
| Decode, hash and parse 2,048 entries at a time, so that they stay in the cache | 4,630, 4,532, 4,044 ns a change against 4,489, 4,344, 4,472. Reading in order was never waiting for memory. It saved about 400 MiB on 12 cores. |
| Read ahead of the workers | Not built. On a cold cache they were blocked for 0.6 s in 71. |
| A build guided by a profile (017273c) | 3,813 and 3,592 ns against 4,430 and 4,071, most of it in the curve code. After that was rewritten: 18.0, 19.3, 18.0 s against 16.8, 22.5, 17.1 on a quiet machine, with more memory. The 22.5 is the stall described below. |
| Collect garbage before building the trie, to reuse its pages | 3.03 s against 2.98. |
| Fetch the contacts of a whole chunk at once | The lookups missed the cache all the same. Groups of 64 work. |
| A lane for every four cores | Each lane repeats the transfers, so fewer do less. But once signatures were quicker, lanes had 23% of the work and no margin: 16.9 s against 14.5 with one for every three, on 12 busy cores. |

Wrong guesses:

- Cache misses were expected to be most of a lane's time. Once they overlap, the rest is some forty short calls,
  and no one of them is large.
- Memory that a process has not touched before was taken to be free. In a virtual machine it cost up to 4 s of CPU
  for each GB, so buffers that grew by appending made the first seconds slow.
- `memory.Expect` was believed to touch nothing. It made one allocation of 8 or 16 GiB, which Go zeroes whole if its
  first page was ever used. That stalled 3 of 12 benchmark runs for 5 s, once replicas called it too. It now takes pieces.

All of it together, with the new signature code, on a quiet machine without AVX-512 (959a840 without its profile,
against 67fed57): 16.8, 17.1 and, with that stall, 22.5 s, against 25.2, 25.8 and 26.3.

The slow shapes are each bound by one core, so a quicker standard history makes their ratios worse. On that machine,
one run each against 14.9 s: `long-chains` 22.3, `short-lived-keys` 23.6, `one-record` 25.0. For one record, the rules
take 0.4 µs a change and cannot be shared out. Skipping edits that later ones overwrite would be a second statement of
the rules, good only for stamps that rise, so it was not built. [Later](#one-record), most of that time proved avoidable.

## At full size again

With all of the above and the cheaper sums, 600 million changes took 99.3, 115.0 and 111.7 s (70e4faf), against 142.5
to 169.5 s before. The estimate from 60 million, 95 to 100 s, held only for the best run. The three runs did the same
work in 2,652 to 3,143 s of core time, so the spread is probably the host's. The slow shapes gained less than the standard one,
and their ratios rose from at most 1.57 (on Zen 3) to at most 2.5 (on Zen 5).

## The slow shapes

Three shapes took 2.1 to 2.5 times the standard history, against a goal of 1.5. The work was done on 60M changes and
32 Zen 5 cores, unless it says otherwise. The machine was shared, and one binary varied by a fifth, so steps were judged by the
busy time of the bound core in a profile. Those are single runs.

| Seconds | b24df54 | 7c2a2fd | The standard, after each of those |
|---|---|---|---|
| `one-record` | 24.2 | 10.5, 11.3, 13.7 | 10.0, 12.1, 12.5 |
| `long-chains` | 22.8 | 13.9, 14.6, 14.4 | 12.2, 10.7, 10.8 |
| `short-lived-keys` | 24.5 | 17.2, 19.1, 18.4 | 10.9, 10.2, 9.0 |
| `bad-signatures-thin`, not worked on | 16.8 | 15.0, 17.0, 15.2 | 9.6, 10.6, 10.3 |

With b24df54 the standard took 10.4 to 10.8 s in the same hour. On Zen 3, in turn, it took 19.1, 18.8, 16.9 and 15.3 s before,
and 17.5, 17.7, 16.5 and 19.0 after, in 4.5 to 4.9 GiB and 4.4 to 4.7.

### One record

We had held that the rules' 0.4 µs a change could not be cut without stating them twice. Most of it was not
rules, but decoding and encoding the record, and asking the same questions of the same holder.

| All lanes, 20M changes on 14 cores | Seconds |
|---|---|
| Before | 7.7 |
| A record that is written again and again is held unpacked (`busy.go`, `rules.Unpacked`) | 4.3, 4.2, 5.0. At 60M that still took 15.9 to 16.7 s, or 1.6 times the standard. |
| **Also, a signer's permit is kept until the lane follows an effect or meets another context** | 3.4, 3.9 |
| Also, `fetch` passes over open records (ba2ea98) | It was in the row above. Its longer loops overlapped fewer misses: 10.0 s against 8.5 in `fetch` on the standard history. Taken out. |
| Also, the next changes' fields are read ahead | 3.9, 4.0, 4.2 against 3.9, 4.4, 3.9. Dropped. |

The shortcut refuses nothing: whatever it declines goes to `Editor.Write`, and a test compares the two on random edits.
It compares stamps field by field, so they need not rise. It does not help a record that is split, or one that is
created and deleted in turn. Folding a run of edits in the workers would take the lane out altogether. It was not
built, since a fold that proves wrong needs a way back.

### Long chains

The judge was only a part. Of 17.5 s, about 3.5 went on the last 4% of the log, 3 on judging after it, and 1.7 on
listing and writing the findings.

| Step | Result |
|---|---|
| Skips are parsed on several cores, recent causes are remembered, and tapes reuse their buffer | Judging still took 2.3 to 3.2 s. Its stages waited for pages of new memory. |
| Collect garbage before judging (also in c61a2e8) | 1.5 s against 2.3, on 14 cores |
| **Judge each chunk's skips as its lanes finish it** (`court.go`) | About 1 s is left after the last chunk. Skips are no longer encoded, spilled and parsed, and the collection went too. |
| The findings are listed on all cores | 0.2 s against 0.8 |
| A batch has at most 65,536 signatures | Chunks full of transfers had doubled every verifier. The peak fell from 8.9 and 9.1 GB to 6.7 and 7.5. |

Documents are also checked beside the replay, and the findings' three files are written at once. Neither was measured by
itself. The findings' lists and the file of verdicts came out the same as before.

The court has a price in a flood, where hearings wait in memory and not on a tape. With 3 million entries on 8 Zen 3 cores,
the first recovery took 3.5 s and 1.7 GiB for junk (5.3 and 1.5 before), 5.2 s and 2.0 GiB for edits (7.2 and 0.9), and 6.0 s
and 2.4 GiB for contacts (8.6 and 1.9). The replay now stays within three chunks of a flooded court. With that, the edits
peaked at 1.3 GiB on Zen 5, and `long-chains` took 12.0, 15.4 and 19.3 s against a standard of 9.9, 13.3 and 14.1, as the machine
got busier (0fa3026).

### Short-lived keys

This one still misses, at 1.6 to 2.0. Its state has millions of tombstones, and a snapshot of 532 MB where `long-chains`
has 81. Of about 16 s, the replay takes 11, building the trie 1, the seed 0.5, and five replicas' loading 2.6.

| Step | Before | After |
|---|---|---|
| Live contacts and holders get small tables of their own, and signers are looked up without the tombstones: the ordered core, with 14 busy | 12.9 s | 9.4 |
| Lanes remove an editor at once, where they used to sweep: all lanes, in the same two runs | 38.8 s | 33.5 |
| A snapshot is cut by weight, so that one holder's subtree is not left to one core: writing the seed | 2.0 s | 0.3 to 0.5 |
| The trie's keys are dealt into parts and sorted once, a word at a time: core time | 14.1 s | 6.6 |
| Dropped: workers find each tombstone's place, under locks (its tag, `reserved-tombstones`, is lost): the ordered core | 9.45 s | 9.24, and 9% more in all |

What is left on the ordered core is many short steps. Sharing holders out over cores was not built. A transfer reads two
of them, and a binding of keys any number, so the shares would have to wait for each other, and it would not help one busy holder. All cores
together have over 8 s of work in that replay, so it could save 2 to 3 s at most.

Wrong guess: half of a replica's load was page faults, and we blamed reading new pages before writing them. Writing first changed nothing. The same
load took 0.6 to 8 s of system time from one run to the next, probably by whether the virtual machine's host had taken the memory back.
