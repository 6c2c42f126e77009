# Dropped cosigners that missed an upkeep kept a restored replica in the closed epoch

**Found by** a model acting as tester (`listed-untold-cosigners-keep-a-replica-in-the-old-epoch`).

**How it showed.** Every witness and mirror was replaced. The old ones had the fence, lacked the record, and ran on. A replica that was restored from an older backup named a block's seller.

**Cause.** Only the upkeep's own command told dropped cosigners, and only once.

**Fix.** Each mirror keeps asking every cosigner that was ever dropped for its epoch, and gives it the records that it lacks. It does so only for an epoch of which it holds a fully cosigned checkpoint. To stop once each had taken the record would miss one that is later restored from an old disk.

**Test.** `TestMirrorTellsADroppedWitnessThatWasAwayOrHasForgotten`.

**Cost.** One small call from each mirror to each dropped cosigner's URL, for good. The pause grows from 2 s to 5 minutes, which is also how long one may then stay untold.
