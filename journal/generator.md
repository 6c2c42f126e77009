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

## The shape of the histories

The standard history, as release 0.9.0 writes it:

| | |
|---|---|
| Signatures | Every change has its own. A transfer has three: both parties' and a registrar's. 4 to 8 record edits, anywhere in the history, carry a good signature of something else. |
| Stamps | As the client makes them: a clock in microseconds, and a checkpoint. Up to half of the record changes lag by one or two checkpoints. Transfers expire after 30 days. |
| Hints | Those that a replica writes, made by the same code. |
| Seals | Each holds the root of the registry's state, which is the corrupted one after the intrusion. |
| Batches | 1 to 10 changes, and 2,000 once in 10,000 batches: 5.7 on average, 1.8 s apart. 600 million changes span six years. |
| Mix | 90% edit a record, 8% create or delete one, 1% change a holder's contacts or fields, 1% are transfers with a document of evidence. |
| Values | Made-up names, addresses and name servers, 30 bytes on average. One in 64 is a remark of up to about 1,000. |
| Size | One record per 150 changes and one holder per 20,000, with at least 1,000 holders. Both grow evenly from an empty registry. |
| Shape | The median holder has 2 records, the top 1% hold 83%, and the largest block has up to 45,000 children, nested three deep. IPv4, IPv6 and AS numbers all appear. |
| Traffic | Follows the records, and a tenth of the edits fall on a hundredth of them. Staff keys are replaced from time to time. |

Small histories are scaled down. Below 200,000 changes the theft has one transfer per 40 changes, and
below 50,000 there is one holder per 50. The shape of the holdings needs about 2 million, and the damaged chunk about 56,000.

With `--records` or `--holders`, the trustees bind each imported holder's keys, and the traffic is then the same.

| | |
|---|---|
| Holders | The largest has 8% of the records, given 100 holders or more. The top 1% have about 40%. |
| Holdings | One for about 11 records, with up to 45,000 in one. Neighbours nearly always have different holders. |
| Ranges | About one in five is a prefix. The others are IPv4 ranges of any start and length. |
| Text | Six fields a record, of which three are random handles. Over 99% of the values occur once. |

For the standard history each core holds a whole state, so the generator uses fewer cores if memory is short. An imported one keeps one state and at most five writers.

The attacks:

| Name | What is added | What must happen |
|---|---|---|
| `takeover` | Stolen blocks are resold through innocent buyers, who also trade clean ones. One sale covers clean and stolen space. The victim edits records that the forger touched, split or made up, repairs others, and buys blocks back. Forged returns are reallocated. Old changes are logged again. A hidden enrolment takes a handle like a later member's. | Only what rests on a forgery falls, each with its link. The mixed sale is partly applied. |
| `rewrite` | Every replica and backup gets a backdated forgery, new seals and a new signature, each from its own point. In some, every later entry moves. | Each point of departure is found exactly, in a logarithmic number of probes. |
| `no-good-copy` | Every copy has an entry of its own altered, and eight of ten share another. Those eight also have a file flipped, cut, swapped, filled with absurd lengths or replaced by another registry's. One source is another registry. Some witnessed entries do not parse. Each altered document is true at one mirror. | The log and the documents are stitched together. |
| `stolen-custodian` | The custodian's key edits, sells and claims custodial holders, and forges sales by claimed ones. | A ruling on that key undoes it all, and keeps the earlier claims and the real custodian's excepted edits. |
| `stolen-keys` | A registrar's key and some holders' keys sign validly for the thief. One sale is coerced. | An audit lets them stand, and lists the registrar's for review. A recovery with a ruling voids them, but for its exceptions. Then the new keys are stolen too, and a second recovery keeps the first one's verdicts and the update saved in between. |
| `lying-witnesses` | 9 witnesses report stale, phantom or forked checkpoints, signed with the stolen log key. One replays an answer to another fence, and one answers at several addresses. They forge escrowed notes, with one mirror's key. 2 to 4 honest witnesses saw the tail, and 2 to 4 are down, which leaves exactly 25 at the head. | The head is the last saved checkpoint. |

| Name | How the log ends |
|---|---|
| `fence-in-vote` | The tail is at every mirror, and has 24 votes. |
| `fence-in-escrow` | The tail has every vote, and one mirror's cosignature. |
| `fence-in-cosign` | The last round is escrowed, and 16 witnesses have cosigned it. |
| `hidden-note` | 16 honest witnesses and 9 liars saved the last round. The liars deny it, and no copy has its note. |
| `lying-mirror` | The same, and one honest mirror alone has its entries. The other that signed it holds a rival round, and answers with that. |
| `split-votes` | No copy has the last note, and each half of the witnesses has voted for a branch whose entries nobody has. |
| `checkpoint-flood` | The same, with a hundred or more checkpoints of one such branch, and each witness at another. |

| Name | Traffic |
|---|---|
| `one-holder` | One holder has nearly all the records, in one block, and gets the edits and contact changes. |
| `one-record` | Every edit is of one record. |
| `short-lived-keys` | A key signs 8 to 16 changes, on average, between being added and being removed. |
| `long-chains` | 2% of the changes form 2 to 8 chains of resales and of contacts, each link relying on the one before. |
| `bad-signatures-thin` | 0.3% of the changes carry a good signature of something else. |
| `bad-signatures-bunched` | The same, in runs of 50 to 500. |
| `imported` | The founding imports one record per 15 changes. The trustees bind each holder's keys, and then every batch is one edit. |
| `resale` | A tenth of the changes are transfers, and a tenth add or remove a key. |
| `second-recovery` | One change in 150 is dependent. `bench recover` recovers, lets the intruder in again, and times the second recovery. |
| `every-chunk-damaged` | Half of the copies are damaged in the first half of every chunk, and the rest in the second half. It needs three times the disk while it is written. |

## What each attack demands, at release 0.14.0

| Attack | What the recovery must do |
|---|---|
| `takeover` | Undo only what rests on a forgery, among resales, repairs and old changes that are logged again. A sale of both clean and stolen numbers is partly applied. |
| `rewrite` | Find exactly where each replica and backup was rewritten, in a logarithmic number of probes. |
| `no-good-copy` | Stitch the log and the documents together from copies that are all damaged. |
| `stolen-keys` | Let the thief's valid changes stand until a ruling voids them. The new keys are then stolen too, and a second recovery must keep the first one's verdicts and the update saved in between. |
| `stolen-custodian` | Undo what the thief signed with the [custodian's](../docs/moving-in.md) key, and keep the genuine claims and excepted edits. |
| `as-sets` | Undo forged changes to AS sets and their pages, and bring back the sets of stolen AS numbers. It needs version 7 of the rules. |
| `lying-witnesses` | Find the last saved checkpoint, although 9 witnesses report stale, phantom or forked ones. |
| `fence-in-vote`, `fence-in-escrow`, `fence-in-cosign` | End at the last generated entry, with no ruling and no cut, although the fence fell inside a round. These need the new kind of epoch. |
| `hidden-note`, `lying-mirror` | End there too, although liars deny the last saved round. |
| `split-votes`, `checkpoint-flood` | End there too, although the witnesses were led down branches that nobody holds. In the old kind of epoch, refuse and mark that end as the [cut](../docs/refusals.md#cutting-the-log). `bench recover` takes the cut, and times only that run. |

## Where the expectations come from

The expectations come from the attack's script, which states each step's verdict, and never from a
replay. The expected state does use the same rules as the registry, applied to the steps that stand.

## The mix of bench serve

Records are chosen by Zipf's law: the kth busiest gets 1/k of the busiest's traffic. Of the lookups, 55% are of an address, 18% of a range, 8% of an AS number,
6% of a random number, 8% of a holder, and 5% of a page of records or holdings. About 92% of updates edit the field `load-mark`, and the rest create or delete an assignment.

## The standard history, at release 0.14.0

It has the size and traffic of a real registry, and every change is signed. The [journal](generator.md#the-shape-of-the-histories) gives the distributions, and `generate --json` what was counted.

| | |
|---|---|
| Size | One record per 150 changes and one holder per 20,000, with at least 1,000 holders. 600 million changes span six years. |
| Mix | 90% edit a record, 8% create or delete one, 1% change a holder, and 1% are transfers with evidence. |
| Intrusion | The last 4% of the history has a forged contact, and 5,000 transfers on the strength of it. |
| Copies | Evidence is altered on every replica and backup. `backup1` is rewritten, `replica0` has a flipped bit, and the replicas end in entries that no witness saw. 12 witnesses are down. |

Below 200,000 changes the theft is scaled down, and below 50,000 the number of holders.

## What wrong_verdicts counts

`wrong_verdicts` counts every difference in the head, the verdicts, both roots, the state that the replicas serve, and the findings on each copy and document. It also counts a certificate that does not verify.
A damaged copy that gave under half of the log, or was read by workers, may be reported as unchecked instead.
