# On a large registry a second clerk was told that a sound change may lack force

**Found by** a model acting as fixer, who wrote it down as the cost of [another fix](submit-succeeds-without-a-needed-signature.md).

**How it showed.** One clerk submitted a change, and another submitted it with a second key. From 1,048,576 entries, on a slow link, or once a recovery had lost
entries, the second got status 4 and the advice to sign afresh.

**Cause.** The client gave up reading the log at that size, after 3 s, or at a hole, and reported "cannot tell" as "undersigned".

**Fix.** It reads a log of any size, in stretches that are each proven, and passes over what the trustees gave up. Its memory keeps the place and the changes to the parties' contacts.
Status 4 now means that the copy is proven undersigned, and status 0 that it is proven sound. Until then the outcome is unknown, and each submission reads on, so that ends.

**Cost.** [No client can read less](../same-id.md). A registry of 600 million entries must be downloaded once for each set of parties, and again after a recovery. The second clerk has no receipt until then.

**Test.** `TestSecondClerkOfALargeRegistryIsToldTheTruth`, `TestReadingTheLogForACopyGoesOnWhereItStopped`, `TestEntriesThatWereGivenUpDoNotCondemnACopy`.
`TestLeaderThatAltersTheLogClearsNoCopy` now wants an unknown outcome from the liar, and status 4 from an honest replica afterwards.
