# A recovery gave a retired custodian's key its power back

**Found by** a model that tested the operator's tools, in 0.13.0.

**How it showed.** A false claim was approved, and the custodian's key was then changed. A recovery voided the claim. The retired key signed a route for that holder, the present one was refused, and nobody was told.

**Cause.** An appointment rebinds only the holders that are in custody at that moment, and admission asked only whether a key was a contact. The same gap left the retired key any holder that was enrolled while the appointment was being signed.

**Fix.** The leader refuses a former custodian's signature for any custodial holder. An audit, `recover` and `trustee check` count the parties to verdicts that are left with such a key, and `recover` lists `custodian bind` among its last steps. The replay is unchanged.

A second tester found that this missed [AS sets](ward-retired-custodian-still-writes-as-sets.md), and that a finished `recover` left the step out when it was run again (`TestARecoveryThatIsRunAgainStillAsksForAnAppointment`).

**Cost.** Between an appointment's first order and a holder's own, neither key signs for that holder. Until `bind` is run, the retired key together with the log key can still log a valid change, and no audit calls that irregular: earlier leaders admitted such changes honestly. The count leaves out the verdicts that a flood keeps off the list.

**Test.** `TestARecoveryGivesAFormerCustodianNoPower`, seen failing.
