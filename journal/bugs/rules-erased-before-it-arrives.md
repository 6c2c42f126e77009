# An erasure of a future entry's document, and a restart, stopped all writes

**Found by** a model acting as tester of the rules, and as `record-erased-in-advance-stops-writes` by one that checked a record of requests.

**How it showed.** A member erased an index and hash, and then sent that document so that it landed there. The replicas restarted with the round
open, and deleted it. The mirrors demanded it for ever.

**Cause.** The start's check applied the saved state's marks to entries that were not saved, and admission took any index.

**Fix.** The leader refuses the erasure. For logs that have one, [the reconciler](../erasures.md) touches only saved entries, and a replica takes
unsaved ones off its list before Raft stores their documents again. That also frees a registry that 0.4.0 left stuck.
The second find's script gives up when its erasure is refused, so the test on real processes stands in for it. That test logs
the erasure with the log key, and fails on 0.4.0.

**Test.** `TestWritesResumeAfterAnErasureInAdvanceAndAnOutage` (real processes), `TestErasureInAdvanceAndARestartDoNotStopWrites`,
`TestDocumentErasedInAdvanceStaysUntilItsEntryIsSaved`.
