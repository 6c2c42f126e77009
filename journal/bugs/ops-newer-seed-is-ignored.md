# The manual's remedy for an old disk, a newer `--seed`, did nothing

**Found by** a model acting as tester of the operator's tools.

**How it showed.** Replicas on old disks, with the mirrors down, were given a full backup as their seed. They answered 503 for as long as one waited.

**Cause.** A seed was used only for an empty directory or an older epoch.

**Fix.** A seed's checkpoint that verifies, and is newer, is now an offer like a peer's, and the seed joins the copies to catch up from. It is not adopted, since that would replace a log that may end in an open round.

**Test.** `TestOldDiskCatchesUpFromANewerSeed`.
