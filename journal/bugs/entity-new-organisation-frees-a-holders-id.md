# A new organisation freed its holder's id

**Found by** a model acting as tester of [an earlier fix](organisation-key-proven-absent.md).

**How it showed.** The id was then proven absent, a newcomer could enrol under it, and the export gave the old holder a made-up one.

**Cause.** 93481d0c made a later key the handle.

**Fix,** in 0.13.0. That part was reverted. `TestAHolderKeepsItsHandleAndIsFoundByALaterOrganisation` was seen failing.
