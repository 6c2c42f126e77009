# Witnesses that signed a lost round cosign nothing more in that epoch

**Found by** a model reproducing known issues.

**How it showed.** Three replicas showed a round to 3 of 16 witnesses. Two died and the third lost its disk. The rest went on while those witnesses
were out of reach, and they never cosigned again.

**Cause.** A witness never leaves a branch within an epoch.

**Fix.** In an epoch that [escrows](../vote-escrow-cosign.md), a witness only votes at first sight, and a vote can be released. The rest of this page is about other epochs.
There is no fix for those; an upkeep brings them back. Letting a witness leave its branch would break its one promise, and fork evidence would accuse it.

The new leader cannot prevent it. To the replicas and cosigners that it reaches, this run is the same as one in which no round was sealed and the same
nodes are down, and there it must go on. Only the old leader can, by showing no witness a round before a quorum of mirrors holds it, as it does for
stock witnesses. Any later quorum of mirrors then has a member with the round.

**That was tried**, in "Show every witness a round only after the mirrors", and reverted. The find's script passed, and so did the tests of the fault drill and of the promises.
It adds the mirrors' upload to every write, which was not measured. The script for [K2](record-known-k2-lost-round-and-liar.md) and eight tests in Go failed or could no longer set
their case up, since they need a witness to see a round that the mirrors lack. It can return once those are replaced, with a lying mirror in the set-up. It would make the bug rarer, and not end it.

**A second look** found the tests easy to mend, and the change itself incomplete, so it stays out.

- The seven tests in `internal/replica` pass with their assertions unchanged if, during the set-up, the mirror stores nothing and answers `add-entries` with 428. The leader then shows the witnesses the round. That is also all that one lying mirror needs to undo the order. The eighth, `TestStockWitnessIsShownNoRoundThatTheMirrorsLack`, asserts the old order itself.
- While the mirrors have no quorum, a new leader asks no witness. Its status then said that none of four healthy witnesses was signing, which sends an operator to the wrong nodes. Witnesses that are held back need a probe of their own.
- From reading the code: `Collector.hurry` counts its 50 ms from the start of the round. It would abandon slow witnesses' calls whenever the mirrors take longer, before any witness has been asked. It must count from their turn.
- Writes would need no more nodes than now, since only a quorum of mirrors is waited for.

**No fix is complete within the threat model.** Writes must go on with one mirror of three down, and one may lie.

1. Mirror A is down. B and the liar C cosign a round, so the leader cannot wait for more, and shows it to witness W, which signs.
2. The round's replicas fail or lose their disks. A returns, B and W are cut off, and C denies the round.
3. The other replicas now see what they would see if no round had been sealed, with B and W down. There they must go on, so they seal a rival.
4. W returns. To sign the rival would break its one promise.

Even with honest mirrors, some cosigner signs each round first, and steps 2 to 4 strand that one. The order only chooses whether it is a witness or a mirror.

**Ended** in 0.15.0, when [epochs with no votes stopped taking changes](../old-ways.md).

**Test.** `TestWitnessThatVotedForALostRoundSignsOn`.
