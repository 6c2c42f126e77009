# An export wrote an irregular change with no word

**Found by** a model acting as tester of 0.12.0's clients, as a [lead](../leads-0.13.md).

**How it showed.** A set's change or a route by one key of two, which only an intruder can log, reached the export with status 0. Every follower kept it out.

**Cause.** The rules apply such a change, so the seal is true, and the export checked only the seal.

**Fix.** `export`, `route compare` and `reconcile` stop at an irregular change that no recovery has ruled on, as they do at a false seal. The follower's judgement moved to `findings.FirstIrregular`, which both now use. Exporting the state without the change was not chosen: no checkpoint seals that state, so `--since` could not go on from it.

**Failed first.** The check was in `Log.Export`. Sixteen tests of the formats log irregular changes on purpose, since a recovery may keep them, so it is now a step of its own.

**Tests.** `TestARouteThatLacksADemandedKeyIsNotExportedBeforeTheTrusteesHaveRuled`, and the end of `TestAFollowerFeedsNoRouteThatLacksADemandedKeyAndGoesOnFeedingOthers`.

**Cost.** Those commands fail from such a change until a recovery. A follower's feeds go on.
