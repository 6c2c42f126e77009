# An export or backup could end before a saved change, or find no checkpoint

**Found by** two models acting as testers of the clients, once each. A model acting as fixer found the cause.

**How it showed.** `cadastre export` straight after `cadastre-drill up` failed with "no copy shows a fully cosigned checkpoint".

**Cause.** A replica shows a checkpoint to readers first, and stores it afterwards, up to 10 s later on a slow disk. `/archive/checkpoint` and `/log/checkpoint` gave the stored one, and a mirror has
a fully cosigned one only from the next round on. So just after a founding no node gave any. In the same way, an export or a backup from a URL could lack a change that had just been acknowledged.

**Fix.** On its public address a replica gives the checkpoint that it shows to readers. At first it did so only if that epoch's record was stored, which [let the log go back](export-after-an-upkeep-goes-back.md). Its log already served entries that were not yet synced. Peers still get the stored one.

**A wrong guess** was that `up` returns too early. To wait there would have left the stale export after a write.

**Test.** `TestPublicLogShowsASavedChangeBeforeItsCheckpointIsStored`.
