# A member that changed its handle was enrolled again

**Found by** a model acting as tester of `reconcile`. Release 0.12.0 has it too.

**How it showed.** A holder got its organisation from a later dump, was claimed, and changed its handle. The same dump then enrolled a second holder, and raised a false alarm.

**Cause.** The dump's identity for it comes from the key, and the registry's from the id. Only the handle joined them.

**Fix.** A holder that nothing else matches is matched by the identity of its id.

**Test.** `TestARenamedMemberIsNotEnrolledAgain`, seen failing.
