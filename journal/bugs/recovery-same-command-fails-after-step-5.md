# The same `recover` failed once keys were handed over, or the monitor had run

**Found by** a model acting as tester of the recovery.

**How it showed.** It made a false `registrar-1.key` and exited 1, or said that the members' order was not drafted.

**Cause.** Missing keys were made before the record was looked at, and the order's state was found through the findings, which had
become the monitor's.

**Fix.** A signed record gives the registrar's keys. The operator's and replicas' public halves stay in `NAME.pub`, and such a key is
not made again. The state comes from the seed, and an order that already travels with the record needs none.

**Test.** `TestTheSameCommandWorksAfterKeysAreHandedOverAndAnAuditHasRun`, `TestADamagedRulingOrProgressDoesNotBlockASignedRecord`.
