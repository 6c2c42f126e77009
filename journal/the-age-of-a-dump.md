# Where the age of a dump is kept

`reconcile` must know whether an RPSL dump is older than the last. The first fix read the dates in stored records, and kept those of routes, which are stored without, in a field of the pool. An [attack](attack-reconcile-0.15.md) showed that neither the founding nor the custodian's key could write that field.

Writing the test for a route that was ended and not replaced showed a second gap: a deletion leaves no date, so the dumps before and after it have the same newest date.

## The place

None of the first five was built.

| Option | Why not |
|---|---|
| Require the registrar's key in every run | It puts both keys on one machine, and does not help after the founding. |
| Compare the dump with the time of the last change | A job that lags, or a run that goes on after a crash, would always stop. |
| A date in each route's record | Answers would show it, each stored route would need a change, and an ended route has no record. |
| A field of some member's custodial holder | Its lookups would show it, and a claim would end it. |
| A file beside the job | The founding happens elsewhere, and a lost file would end the check. |
| **A custodial holder that stands for the old database** | Chosen. An import can make it, the custodian alone can write it, and no rule changes. |

The holder has no numbers, and stands for another registry, so the registrar must approve its handle. Exports leave it out. The pool's field and the reading of dates in records are gone.

## The fact

For each class, the holder keeps three things about that class's file.

- **Its newest date.**
- **How many objects are older than that.** An object is never added with a past date, so while the newest date stays, this count only falls. Objects of the newest date do not count, since `changed` gives only a day, and a later dump may have more of that day.
- **The highest date ever followed.** If the newest route is deleted, the operator lets the date go back. The dump that still had the route must not then look newer.

## Costs

A registry with routes or dated objects and no such holder, as 0.14.0 founded them, is asked once, and needs the registrar's key for that run. A first version asked every registry that had objects, and so stopped the first dump with dates after a founding with none. A custodial manifest of dated files differs from that of 0.14.0.

The founding does not pass over a date in the future, as a run does, since the manifest would then depend on the day. The first run asks instead.
