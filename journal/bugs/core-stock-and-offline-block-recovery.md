# With 6 stock witnesses and 12 offline, a recovery stopped writes and could not finish (partly open)

**Found by** a model acting as tester of the core.

**How it showed.** 28 of 40 witnesses cosigned, and writes were quick. `audit` and `upkeep` were refused. `recover` fenced the 22 that can answer a fence, and was then refused too, with writes stopped until three more returned.

**Cause.** A stock witness cosigns and cannot answer a fence. `recover` sent the fence without asking whether it could be answered.

**Fix.** If the epoch has stock witnesses, `recover` first asks the others for their status. If those are too few for a recovery, and with the stock ones are enough for writes, it refuses and fences nothing. Lying witnesses could cause that refusal by keeping silent while an intruder writes, so `--fence-anyway` sends the fence as before. It costs one round trip, and nothing without stock witnesses.

**The margin stays smaller**: 9 offline with 6 stock witnesses, not 15. It cannot be kept safely.

- 22 answers do not do. The 12 offline, the 6 stock and 9 liars among the 22 are 27, which is a quorum. So an update may have been saved that no honest answer holds, and the old epoch could go on saving more.
- A stock witness's fresh cosignature does not do as its answer. It shows where that witness is, and does not stop it, so the same 27 could save updates after the head.
- A stock witness could be stopped by having it cosign the head with a closing entry, at a size that no client accepts. That takes the old log key, which a recovery must do without, since the intruder may have the only copy. Without that key a stock witness signs nothing new, so no message to it changes what it will sign later. With the key it would take a new kind of record, which released cosigners and `verify` refuse.
- Allowing only 3 stock witnesses would keep room for 12 offline, but 6 are promised, and released trust files may list them. A registry that wants that room lists 3 at most.

**What is reported is the true margin.** `status` showed only the margin for writes, and a monitor whose audit was refused for want of a quorum said "all is well". `status` and `trust show` now give both margins, as does a trustee's review of a roster, and the monitor warns at each audit.

**Test.** `TestRecoveryDoesNotStopWritesThatOnlyStockWitnessesKeepGoing`, `TestStockWitnessesCannotKeepAnIntruderFromBeingFenced` and `TestTheMonitorSaysWhenOnlyStockWitnessesMakeTheQuorum` in `internal/recovery`, and `TestStockWitnessesAreNoMarginForARecovery` in `client`. The smaller margin is an accepted limit, which the first of those keeps.

## Why no fix exists

Take 6 stock witnesses, 12 that are offline, and 22 answers to the fence, all at one head. In one history the 22 are honest, and nothing was saved after that head. In the other 9 of them lie. With the 6 and the 12 they make 27, and
save an update after the recovery has heard its last answer. The recovery receives the same bytes in both. To complete in the first is to lose a saved update in the second.

No message stops a stock witness without the old log key, as the list above says.

The proof is for what witnesses can show. In an epoch that escrows, the answers of all the mirrors would rule the second history out, if every quorum of them has an honest one. But the proof of a recovery would then rest on three mirrors, and not on the witnesses, and every released cosigner and verifier refuses a record with fewer than 25 witnesses' answers. That was not built.
