# A theft that was dated back in two steps dropped a certified exception

**Found by** a model acting as tester of the operator's tools in an incident.

**How it showed.** The second recovery undid a sale that the first had certified as genuine.

**Cause.** `KeepCertified` asked whether the key was new to the ruling. What matters is whether the excepted entry is new to the theft.

**Fix.** Each step adds the certified exceptions among the entries that it newly covers. One that the trustees took out of the file stays out.

**Test.** `TestATheftThatIsDatedBackInTwoStepsKeepsItsCertifiedExceptions`, seen failing for `rule` and for `explain`.

**Cost.** None.
