# Keeping a late change out without undoing a saved one

A `record sync` that ends with status 3 leaves steps that may yet arrive. The next run must keep them from changing what it leaves. For a value that the file gives, it writes that value under a new stamp.
For what the file only keeps, three attempts at the same thing each undid a saved change: the run wrote back what it had read, and the leader excuses a key's own writes from `conflict`.

## What was weighed

- **Sending the late step again** settles it, but turns a mistaken deletion that might never have arrived into a certain one.
- **A lock on the notes of a running sync** spares that run's steps, but not a `record edit` on its way.
- **An edit that changes nothing, under a new stamp,** keeps out a deletion or a creation, which must be fresh for every field. It does not keep out an edit of another field that was drafted at the same head.
- **The same stamp as the late step.** A change applies only if its stamp exceeds the field's. So of two with one stamp exactly one applies, and any later write outranks both. That is a compare-and-swap, in the rules as they are.

The last two are used: a marker against deletions and creations, and a rival with an equal stamp against edits. Neither can bring back or wipe anything. Their refusal means that the other change came first, so it fails no run.
A first version read the last write to tell whether a rival was worth sending. It went once a refused rival did no harm.

## Restoring a lost part

The leader takes a creation at part of a name only if it covers a live piece, so restoring must write again what was read. The marker goes first, after which the leader refuses every write drafted at an earlier head.
The run reads the record again. The creation then has sequence number 2 at the plan's head, so every write drafted at that head or later outranks it. A leader of 0.4.0 lacks the first of these checks.

## Checks and costs

`TestNoLateStepChangesWhatAPruningSyncLeft` plays random files and deliveries. It runs 40 seeds, and passed 6,000 once. Those longer runs found two faults in this design, both mended:
a refused rival of a creation failed the run, and only the newest of several noted creations was forgotten.

A run after status 3 may log one more change for each late step. Restoring takes two more rounds, and signs the fields that it repeats.

## Second design: sign nothing that was only read

A tester showed that both a restoration and a rival signed values that the run had only read. A thief's value then [survived a recovery](bugs/restore-signs-a-forged-field.md) under the member's key.

- Rivals of edits are gone. The leader refuses an edit as a `conflict` once anyone has written the record from a later head, so a marker does keep it out, whichever key signs.
  The objection above holds only while the head has not moved, and a second marker meets it. Markers go last, at the latest head. A leader of 0.4.0 lacks that check for a key's own writes.
- A restoration has the row's fields alone, and is refused if that would remove another.
- Rivals remain for creations, where they sign no value. Each noted stamp gets its own, in order.

The random test passed 3,000 seeds once with this design.
