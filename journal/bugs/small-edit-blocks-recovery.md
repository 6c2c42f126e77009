# One small edit of a large record ran a recovery out of memory

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A stolen key grew a record to 2.5 MB, sold 2,000 addresses inside it with their assignments kept, and edited one short field. The ruling voided it all. After the fence, `recover` aborted in the replay without the ruling, on every run.

**Cause.** [The limit on one record](cut-records-block-recovery.md) counted only the change's own fields. An edit copies the whole cell into each piece.

**Fix.** It counts the cell too, and the pieces that the record already has (`mostAdded` in `internal/replay/records/cost.go`).

**Test.** `TestOneRecordOfManyLargePiecesStopsAReplayBeforeItIsMade` in `internal/replay`.
