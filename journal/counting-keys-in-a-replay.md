# Counting the registrar's and the holder's keys in a replay

**The problem.** Releases 0.8.0 and 0.9.0 added checks that only the leader made: the registrar's approval of facts, a holder's demand for two keys, and the pool's threshold and terms.
Two expected-failure tests showed that the log key got round them unseen. We went through every refusal of admission. Each is now irregular, or has its reason in [the manual](../docs/ruling.md#irregular-changes).

## The gate

| Option | Verdict |
|---|---|
| None | Honest leaders of 0.7.0 changed facts freely, so every upgraded registry would raise alarms. |
| Epochs of the new kind | Our first design, and wrong: 0.8.0 leads those, and knows nothing of demands or terms. |
| Version 5 of the rules | Chosen. No earlier release leads or replays it, so no saved progress or certified ruling changes its meaning. Until a registry adopts it, nothing new is listed. |

## Checks that read what a shard lacks

Most checks need only the registrar's keys, the holder's demand and its contacts. Shards get those as two new effects. Every shard follows every effect, so a holder's contacts without the edit role are sent only once it has a demand.
Three checks read more. A second pass, as for swollen answers, lost for all three without being built: honest logs have candidates, and it runs on one core.

| Check | Reads | Choice |
|---|---|---|
| A sale that ends routes | Every record at its numbers | Every sale by a holder with a demand needs its keys. That is what such a holder wants, and the check becomes local. |
| A holder's country | All its holdings | Noted, and compared with the final state. We first made it always need the registrar (c5bdd319). That broke the documented way for a newcomer to choose its country. |
| An assignment that repeats its holding's facts | A record in another shard | Noted, and compared with the final state. To always ask the registrar would have stopped holders of legacy numbers from describing their parts. |

The final state is not the one that the leader saw, so such a `false-claim` is always doubtful, and no stretch voids it.
Until [the facts of its time](false-claims.md) replaced it, it missed a false assignment whose numbers were honestly sold or restated before any audit or monitor looked. It could list an honest country in one case that we know:
a transfer drafted before the change lands after one drafted since, and the holder then sells the latter's numbers.

## What we had wrong

Workers give their shards placeholders for long values, since the rules read only lengths. Comparing facts broke that, and a random history on two workers showed it at once. Facts' values now travel with the batch.

## The cost

A recovery of 2,000,000 changes and 200,000 records, on 6 cores of a busy machine, both programs under version 5, in turn:

| | Seconds of CPU | Median |
|---|---|---|
| Before (daa35cbe) | 7.0, 6.2, 5.8, 5.5, 5.2 | 5.8 |
| After (c5bdd319) | 6.1, 5.4, 5.7, 6.0, 5.0 | 5.7 |

That cannot show a small cost. By itself, the test that keeps an everyday change on a shard's short way took 24 ns for an edit of one field, and 71 ns for four fields with a status and a country, once each on that machine.
A change takes about 2,900 ns in all.
