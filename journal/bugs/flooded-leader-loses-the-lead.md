# A flooded leader lost or gave up the lead, and changes ended as unknown

**Found by** the outside recorder, in the check of 0.9.0.

**How it showed.** With no fault, an overload brought elections and handovers. Writes stopped for a second or more at each, and conflicting changes could no longer be refused.

**Cause.** The leader's own wait for a processor was taken for silence, and for distance from the cosigners. A doubt then never ended, and the client closed any request after 3 s.

**Fix.** See [overload](../overload.md#why-changes-still-ended-as-unknown).

**Tests.** `TestNoSilenceIsCountedWhileSocketsLieUnread` in `internal/replica/consensus`; `TestLeaderThatIsAsSlowToHearAFollowerAsTheCosignersKeepsTheLead` and
`TestDoubtEndsOnceALaterLeaderHasSavedARound` in `internal/replica`; `TestRefusalWaitsForARequestThatOutlastedItsTurn` in `client`.
