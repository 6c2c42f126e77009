# Dating an entry beside a quiet spell

## The problem

A witness's thinned rings kept the first checkpoint of each period. Two scripts showed that a gap of days between two such rows can mean either that an entry came just before the spell, or at its end.
The first is an honest sale, and the second a lapsed one. So a ring needs the last checkpoint before the spell, and a way to say that none lies between that and the next.
The slots have no spare bit, and the release before must still open them.

## The choice

When a whole period has passed with no checkpoint, the ring takes two slots: the new checkpoint, and *then* the one before it. Two neighbours in reverse order are adjacent.

- The empty period has freed a slot, so no ring spans less time, and six years take no more room than a busy log's.
- An earlier release sorts the slots and drops repeats, so it reads them rightly. It writes on from the highest number, so going back loses at most one such slot.
- A lost or torn write can only take the claim away, given the two rules in [a later fix](bugs/watch2-damaged-slot-makes-a-false-adjacency.md). Where checkpoints may be missing, as after a power cut, the two go in plain order and claim nothing.

Writing that last case showed two ways in which the first ring claimed adjacency falsely: after a write that the disk refused, and after a power cut that spared a thinned ring. Both now leave an empty slot.

## What lost, on paper

| Option | Why not |
|---|---|
| Infer adjacency from a gap of a whole period | False of every ring that an earlier release wrote, so honest sales would raise alarms. |
| Two rows of one period, in order, mark the next as adjacent | If the third write is lost, the claim falls on whatever is written next. |
| A flag in the time, or another CRC | An earlier release misreads the first, and the second is a new format. |
| Keep the last checkpoint before any gap of a period's length | Checkpoints can be placed so that nearly every hour takes two slots, which passes 8 MiB. |

## What it gives

Each entry now lies between two rows that are adjacent, or less than two hours apart. A leader refuses a sale within two hours of its expiry, so thinning changes no verdict on a sale that was saved two hours or more from it.
A sale that is closer may be listed with no alarm, and a recovery then needs a decision on it. That cannot be mended in this room: six years have 189 million seconds, and 8 MiB has 67 million bits.

`TestThinningChangesNoVerdictOnASale` gives real witnesses 1,500 rounds with random pauses and restarts, flushes one ring after another, and compares five expiries for each round with the verdict of the unthinned rows.
Before the change it failed at the 4,500th round, once each way.
