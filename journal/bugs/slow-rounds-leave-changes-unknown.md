# In an overload with slow rounds, thousands of changes ended as unknown

**Found by** a model that checked the promises. Far cosigners, one-core replicas and a starved machine left 12,786 changes unknown, with no fault.

**Cause.** The replicas' queues filled only when admission was the slowest step. Where rounds were, the leader took 20,000 changes for each of three rounds, whatever those took.
A request could also leave its queue with none of its 8 s left. And [late votes](late-votes-stop-writes.md) made slow rounds slower, as did the flood itself, which stood before Raft in the run queue.

**Fix.** A [quota](../overload.md#a-quota-for-each-round) for each round, a limit on the wait in a long queue, and a [turnstile](../overload.md#a-turnstile-before-the-parser).

**Test.** `TestTurnstileRefusesOnlyACrowdThatStandsOrAWriteWhoseTurnNeverComes`, `TestLeaderAdmitsNoMoreThanItsQuotaBehindARoundThatStalls`, `TestQuotaAdmitsWhatRoundsCarryAndNoMore` and `TestOnlyOneParcelLeavesOfABurstThatWaitedTooLong`.
