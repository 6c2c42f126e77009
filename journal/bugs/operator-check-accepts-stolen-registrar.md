# `backup check` accepted a registrar's key that a recovery had ruled stolen

**Found by** a model acting as tester of the operator's tools.

**How it showed.** After a recovery, the stolen key signed a backup of the old epoch. It passed under the recovered trust file.

**Cause.** The registrars were taken from the chain as cut back to the backup's epoch, which the backup's maker chooses.

**Fix.** They come from the latest record of the trust file or the backup, and a key that any record rules stolen is refused by name. An honest backup from before a recovery needs `--signer`.
Changes to the pool's contacts between records are still not followed: the maker chooses the checkpoint too, so the backup's own log cannot say who is a registrar today.

**Test.** `TestCheckRefusesARegistrarThatALaterRecoveryReplaced`.
