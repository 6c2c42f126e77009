# One predicate for overtaking

**The problem.** A note lets a rerun settle its first change. Three callers decided when a later change makes the rerun a new request, from two predicates in three mixtures. The loosest ended the note at any change for the same holder.

**The choice.** `overtakes` asks whether the later operation may write over what the earlier wrote. Ending a note, calling a rerun new, reporting "written over" and warning of a change that may still arrive all ask it.
Notes now last longer. That is safe, since a rerun then settles, and says if its change has been written over.

**Creations at once.** The leader lets one key send changes without waiting for their outcomes, and cannot tell that a merge was meant as a creation without a new operation. So commands from one memory take turns.
One lock for all would have made a script's parallel creations wait a round each, so each object takes one of 256. Two machines with one key can still mix a record.
