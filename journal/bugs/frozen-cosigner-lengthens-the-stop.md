# One frozen cosigner added 20 to 45 s to a recovery's stop of writes

**Found** by a model acting as tester of 0.17.0, which has it.

**How it showed.** With a witness or a mirror stopped by SIGSTOP, `trustee check` stood for 20 s before it began. With a mirror it lost 22 s more, and `recover` 12 s at each signature of the fence and 30 s before it exited.

**Cause.** Each step waited out the silent node by itself, whether or not its answer could matter.

**Fix.** [Only the waits that can change the outcome](../frozen-cosigners.md) are kept.

**Cost.** A check can miss that a record has a rival, if only a slow node knows that, and [the check ends first](../attack-0.18-waits-and-service.md).

**Tests.** `TestWhoWaitsHowLongForTheOnlyNodeThatKnowsAFencedEpochsSuccessor`, `TestAMirrorThatWasJustSilentIsAwaitedOnlyIfTheQuorumNeedsIt`, `TestAMirrorThatWasJustSilentIsAskedOnlyForWhatTheOthersLack`, `TestOnlyTheFirstPassWaitsOutAFrozenCosignerForVersion3`, `TestReplicasAreToldToStartBeforeAnyMirrorHasAnsweredForTheCertificate` and `TestAMirrorThatTurnsSlowIsAwaitedOnlyForDocumentsThatNoOtherGives`.
