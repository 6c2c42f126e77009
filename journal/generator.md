# The history generator

## The problem

A full-size history is 600 million signed changes and 105 million seals, each seal the true root of
the state. Changes hold no state hashes, but seals do, so the plain way is one core running the rules
and the trie from end to end. One such core took 17 to 30 µs a change on a shared machine: hours.

## Time slices

The log is cut into slices of whole segments, and each worker needs the state at its slice's start. A
planner decides what happens without hashing, signing or text, and one copy of it runs ahead. Values
are a function of the seed and the entry's index, so "which write came last" is all that it keeps.

Measured with `go test ./internal/drill/history -bench FullSizeSlice -benchtime 1x`, at the middle of
a 600 million history. The machine was shared, with a load of 50 to 240 on 32 cores.

| Design | Running ahead, in sequence | A worker |
|---|---|---|
| The planner keeps the records. Holders and holdings go through the real rules into one shared trie (f0f8fe5). | 1,090 ns a change | 29.8 µs a change |
| The planner keeps the last writes of all three layers, and each worker repeats those (6988c93). | 96 ns a change | 16.7 µs a change |

The first was a wrong guess. Holders and holdings are 2% of the changes, and I expected 5 µs for each.
They took about 35, nearly all of it cache misses in the trie, so running ahead would alone have taken
11 minutes. Three more changes came in the same commit, and were not measured apart:

- The planner draws 64 records at a time and touches them together. Drawn singly they cost 190 ns each.
- A worker skips the lookups that authorize an everyday record change, a third of its time. It still
  runs the real record editor. The planner knows who may sign, a test runs a history through
  `rules.Admit`, and every recovery checks the whole of it again.
- The heap is advised to use huge pages.

Each slice must end on the root that the next began with. That compares the restored state with the
real rules at every boundary, in every run.

On an idle 32-core Zen 3, 600 million changes took 517 s and 86 GB: 475 s for the log, 32 s for the
witnesses' 64,000 checkpoints, 10 s for the copies. The aim was 240 s, and is missed. What is left is
a walk of the trie and its rehashing for each change, both bound by memory, and restoring the state
three times on each core. Walking a batch's keys together might help, and needs a new call in the trie.

At ten times the records a state is about 18 GB at full size, so only three workers fit in 125 GB. That
case has not been run.

## Expected verdicts

The intrusion is a script on holders and numbers of its own, and each step states its verdict and
links. Nothing is taken from a replay. The price is that the everyday traffic never depends on a
forgery: the victim's and the buyers' honest work is scripted too, thousands of changes and not
millions. Random tangles are the reference model's job.

The expected state is the steps that stand, applied by the real rules. So a fault in the rules
themselves that changes no verdict would not show here.

The first run of `no-good-copy` at 2,000 changes found a wrong refusal in the stitching, and a later
one found that a damaged mirror rehashed a whole chunk for each tile. Both were fixed there.

## A benchmark that cannot flatter

With record signatures unchecked, or chunks unhashed, the history of release 0.3.0 still gave no wrong
verdict: its only bad signature was on a contact, and its first source was whole. It now has both faults, at
places that the seed picks. At 6 million changes, with the check taken out of a build:

| Taken out | Differences that `bench recover` reports |
|---|---|
| The signatures of record changes | 5: four edits stand, and the quarantine root differs |
| The comparison of a stored chunk's hash | 3: an innocent change falls, the damage is not reported, and the root differs |

The damaged chunk keeps its true stored hashes. Damage that changed them would be noticed without hashing anything.

Stamps counted the changes in a batch, which is just what the segment's model predicts. With a clock and a lagging
checkpoint the log takes 97.7 bytes a change without hints, against 93.2, at 3 million changes. A change lags only if it has still seen
its record's last write, so stamps are out of order in the log and yet every change is valid. Letting all
changes lag alike would have been simpler, and would have kept stamps in order, which no real log does.

## Parts

A scribe needs nothing from the entries before its slice, so slices can run on separate machines. What did need
the whole log was the witnesses' disks: each retained checkpoint wants a root and a proof, from hashes inside a chunk.
Reading those over the network would need a server on every machine. Instead each scribe keeps the
17 or fewer hashes that a checkpoint in its chunk needs, and passes them on with the chunks' hashes. One machine takes the same path.

At 2.6 million changes, three parts gave the same segments, hints, witnesses' disks and expected state as one machine.
Each part still runs the planner from the start, so at full size the last waits for it, at about 100 ns a change.

## Choices that could flatter a figure

- Edits favour older records mildly (a tenth on a hundredth). A Zipf law would put 7% on one record and
  make replay's caches look better.
- Holders' changes are 15% additions and 15% removals of keys, so the full history has 964,000 keys.
- Values come from 65,536 made-up words mixed with numbers. Real text may compress better or worse.
- A client's clock is never wrong, and no change is signed offline days before it is logged.
- Traded blocks have at most 64 records and go back to their first holder, or six years of trade would
  even out the holdings.
- One witness's store is filled and copied, since it holds nothing that depends on the key.
