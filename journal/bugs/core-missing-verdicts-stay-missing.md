# A recovery's verdicts stayed missing though a copy had them

**Found by** a model acting as tester of the core, as two leads.

**How it showed.** After a long outage a mirror waited up to an hour to ask again. A replica never asked a mirror.

**Cause.** The mirror's pause doubled up to an hour. The replica's only sources were its peers and its seed.

**Fix.** The pause is at most a minute. A replica also asks the mirrors and the copies that its seed listed.

A third lead, that `/add-verdicts` takes any length from a recovery epoch's log key, is true and was left. An honest list has no useful bound, since its verdicts can grow as the square of the log, and a limit could stop a recovery. That key can fill a mirror's disk with entries in any case.

**Test.** `TestVerdictsAreFetchedSoonAfterALongOutage`, `TestMissingVerdictsComeFromAMirror`.
