# A corrected `enrol` saved the mistaken one, whose only contact was another key

**Found by** a model acting as tester of recent fixes to the clients.

**How it showed.** An enrolment with the registrar's key first never arrived. Run with the keys in the right order, the command settled the first one. Release 0.4.0 does not have it.

**Cause.** A request is named by its sorted keys, and `enrol` takes the first for the contact. The comparison of operations that [another fix](client-rerun-makes-a-second-change.md) removed had covered this.

**Fix.** That key is compared with the earlier change, as one from `--contact` is. No other command depends on the order of its keys.

**Test.** `TestMembersDoTheirDailyWork` (`lost/moved`).
