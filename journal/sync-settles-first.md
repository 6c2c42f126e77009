# `record sync` settles earlier steps, and leaves two kinds of row to a person

## The problem

`record sync` had 27 recorded bugs in 2,100 lines, and 18 were found while testing another fix. Nearly all lay in three mechanisms:

| Mechanism | For | How |
|---|---|---|
| Markers and rival creations | A step of unknown outcome must not undo a later run | It predicted which writes would make the leader refuse that step, and logged them |
| Restoring | A row whose record had lost a part | Markers, a second reading, and a creation with the lowest stamp |
| Stand-ins | A row that crosses a record to be pruned | Temporary records covered its numbers between the deletion and the creation |

## The decision

- A run first sends the noted steps again, and plans only once none can still be saved. Each is then saved, or refused with a proven reason that lasts: its record was written since its drafting, or is gone. Any other refusal, such as a hold, leaves it unknown, and the run exits 3. `--afresh` forgets such steps.
- A step is sent again only if the present file can put right all that it alters. One that alters nothing of which the file speaks is left to its own command, unless it is a sync's deletion. Any other stops the run, and a person decides.
- Runs from one memory go one at a time. So a step is noted just before it is sent, and not at the start of its run. A run that is stopped leaves only the requests that were on their way.
- The two kinds of row are refused, with the `record` commands that make them. What they were to replace stays. The other rows go on.
- A row that overlaps a deletion still goes before it. That is three lines, and keeps a customer from having no record.

The product lost about 700 lines net. `pending/` is read as before, and the rules keep their marker.

## Options that lost

- **Forgetting a step once the leader refuses it again.** A copy that is still on its way passes once a hold ends. Refusals carry no code on the wire, so the state is read instead.
- **Waiting for a `final` refusal.** That takes the whole window of a stamp, which on a quiet registry never ends.
- **Sending every noted step again.** It was built first, and is 100 lines shorter. But a mistaken deletion that had never arrived then lost the fields with no column, and a column that the member had since omitted was published.
- **Sending again only the steps that the present file agrees with.** The others must still be kept out, which is the mechanism that was to go.

## What it costs

A mistaken value that never arrived is now saved, and then corrected, so it stays in the log. Markers kept a late step from what a file only keeps, such as a field with an empty cell. Now such a step stops the run until a person decides, and after `--afresh` it can still arrive.
