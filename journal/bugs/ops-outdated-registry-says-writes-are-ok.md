# A registry that refused every change said that writes were ok

**Found by** a model acting as tester (`ops-outdated-registry-says-writes-are-ok`).

**How it showed.** After an upgrade from 0.11.0, and before its upkeep, every replica answered `ok` at `/healthz?writes`, and no alert fired.

**Cause.** Health asked only whether checkpoints come, and a leader that refuses changes still renews its checkpoint.

**Fix.** It now also goes by the record, the fence and the leader's own refusal: see [health](../replica-health.md). A follower goes by the record. `CadastreWritesRefused` is the alert.

**Test.** `TestEveryReportOfWritesAgreesWithAProbe`, `TestPrometheusTakesTheAlertRules`.

**Cost.** Each replica asks its leader once a second, so a report can be that late.
