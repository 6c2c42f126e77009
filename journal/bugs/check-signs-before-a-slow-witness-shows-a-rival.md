# A check signs before a slow witness shows a rival record

**Found by** a model that [attacked the shortened waits](../attack-0.18-waits-and-service.md). It is **open**.

**How it shows.** One witness has another signed record for the epoch, and is slow. `trustee check --yes` of a short log signs within seconds, where 0.17.0 waited and refused. The manual called this a limit.

**Cause.** 0.18.0 [removed a wait of 20 s](../frozen-cosigners.md), which one silent witness added to every stop of writes. The check now listens for a rival only while it runs.

**Fix.** None yet. Waiting at the signature brings those 20 s back. No wait is a guarantee, since whoever holds a rival can keep it from every node. Trustees who compare the record's words rule it out.

**Test.** `TestKnownIssueACheckSignsBeforeASlowWitnessShowsARival`.
