# One predicate for overtaking

**The problem.** A note lets a rerun settle its first change. Three callers decided when a later change makes the rerun a new request, from two predicates in three mixtures. The loosest ended the note at any change for the same holder.

**The choice.** `overtakes` asks whether the later operation may write over what the earlier wrote. Ending a note, calling a rerun new, reporting "written over" and warning of a change that may still arrive all ask it.
Notes now last longer. That is safe, since a rerun then settles, and says if its change has been written over.

**Creations at once.** The leader lets one key send changes without waiting for their outcomes, and cannot tell that a merge was meant as a creation without a new operation. So commands from one memory take turns.
One lock for all would have made a script's parallel creations wait a round each, so each object takes one of 256. Two machines with one key can still mix a record.

## Unsettled changes

A tester found that "a rerun then settles" was a wrong guess: the leader bars an old stamp more widely than `overtakes` ends a note. Three more finds shared one missing fact: checks see the registry, and not what this memory has on its way there.

`Client.Awaited` gives that fact, from every kind of note. It passes over a change that the history shows saved or written over before the draft's stamp. It replaced a list of the operations that undo something.

| Option | Outcome |
|---|---|
| No command drafts over an unsettled change | Not built. An edit states its value and outranks the earlier one, and scripts rely on that. A stolen key's removal must not wait. |
| Settle the earlier change unasked | Not built. It may be the mistake that is being undone. |
| Name it wherever the result rests on what the checks saw | Chosen: a failure, a creation, `contact erase`, and all on the page but taking a key or a role away. |
| For a stuck rerun, prove that the old change can never be saved | Not built. It would predict the leader for each operation. |
| Send the same operation with a new stamp, and keep the old note unless that is taken | Chosen. The saved change is itself what keeps the old one out. |

**Cost.** Those commands read the memory's notes, and one history for each note that they cross. A bundle is noted whole. A creation holds a sync's turn from its last checks to its note, so it waits for a running sync, and parallel creations make those checks one at a time. None of this was timed.

**What is left.** The page does not redraft a stuck change: the member forgets it, and drafts again. That a history is complete is the replicas' word.
