# Nothing said that a thief's removal of a route was not undone

**Found by** a model tester of release 0.17.0, as `listed-report-omits-a-route-that-is-not-restored`.

**How it showed.** The holder's program deleted the record afterwards, so the route stayed gone. The notice showed the removal as undone. It is Q29.

**Cause.** Only a fallen deletion was listed as not restored.

**Fix.** A fallen removal is listed too, if undoing it brings nothing back. The recovered state does not show what it removed, so the line names the entry.

**Test.** `TestARouteThatAThiefRemovedAndALaterDeletionKeepsAwayIsListed`.
