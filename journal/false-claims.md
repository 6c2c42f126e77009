# Judging a claim by the facts of its time

**The problem.** An assignment may repeat its holding's facts without the registrar, and a holder may choose its country until it receives numbers. No stage of a replay holds all that those checks read.
Release 0.10.0 [compared each claim with the final state](counting-keys-in-a-replay.md), and left out whatever had changed since. So a sale or a new fact [hid a false claim](bugs/false-claim-hidden-by-a-sale.md), and the list depended on when somebody looked.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| List every claim that the final state cannot clear | Nothing is missed, but each honest sale of a described AS number would raise an alarm. |
| Version 6 of the rules, in which every claim needs the registrar | It protects no existing log, and stops holders of legacy numbers from describing their parts. |
| A second pass over the log, as for swollen answers | Honest logs have claims whose numbers were sold, so nearly every real audit would read the log twice. |
| Keep what a change overwrites, and work back from the final state | A shard drops a sold record only when it next reads it, in any of five places, and knows only the latest sale. |
| Note each holding's record whole when it is written | An entry of 200 bytes could then write 128 KiB of notes. |
| **Note what each entry did to the facts, and play the notes forward** | Chosen. A note is no longer than its entry and verdict. |

## The design

The stages note each transfer, each holder's former country, and the facts that a change or an import writes to a holding. Where a replay ends or pauses, it looks for claims. With none it is done.
Otherwise it plays the notes that bear on them over the state that it began with, calls admission's own comparison, and marks the remark. Saved progress has the marks, and needs no notes.

A shard notes no write without facts, so the audit cannot see a piece of a record that has none. Admission had let such a piece show that an assignment is only part of its legacy numbers. A holder can add one by itself, so now neither counts it.

`TestEveryReplayJudgesAClaimByTheFactsOfItsTime` compares shards, workers, the trie and saved progress with a replay that asks admission's question of the whole state at each entry. They agreed on all 6,330 claims of 40 random histories, of which 4,886 were false.

**What we missed at first.** A transfer can show that a country which was chosen earlier is false. The monitor looks only at each round's own entries, so it missed that if the two were in different rounds. A result now names the last such claim.

## The cost

A recovery of 2,000,000 changes and 200,000 records, on 6 cores of a busy machine, in turn. One change in a hundred is a transfer.

| | Seconds of CPU | Median | Seconds to the first update | Median |
|---|---|---|---|---|
| Before | 8.2, 5.9, 6.5, 6.5, 6.0 | 6.5 | 6.0, 4.0, 3.9, 3.9, 3.3 | 3.9 |
| After (0a13cf35) | 6.3, 6.4, 6.3, 6.6, 6.3 | 6.3 | 5.4, 4.0, 4.3, 4.6, 3.9 | 4.3 |

The machine's load was 80 to 100, so that cannot show a small cost. A transfer's note takes about 50 bytes, which go to the directory once they are many.
To judge 50,000 claims among a million transfers took 0.22, 0.21 and 0.21 s on one core (`BenchmarkFiftyThousandClaimsAmongAMillionTransfers`). That scene has no holdings' records.
