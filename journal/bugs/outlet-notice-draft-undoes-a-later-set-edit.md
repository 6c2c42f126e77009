# A notice's draft undid a later edit of an AS set

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A fallen `replace` was drafted although a later `add` stood. Signing it lost that member.

**Cause.** Under its original stamp the change applies before the later lists, so the trial was clean. The draft has a new stamp, and applies after them.

**Fix.** `undoesLaterList`: after a later write that stands, only an addition or removal of other members is drafted.

**Test.** `TestANoticesDraftsUndoNoLaterEditOfASet`.

**Cost.** An edit with pages gets no draft after any later edit that stands, even of other members.

**This fix fell short:** see [the next](letter-large-set-edit-loses-its-draft.md).
