# An upkeep kept an address that an earlier upkeep had replaced

**Found by** a model, in fixing [the same gap in a recovery](recover-prints-replicas-at-superseded-addresses.md).

**How it showed.** With a trust file from before a mirror's and a replica's URLs were changed, an upkeep wrote their old addresses into the new trust file.

**Cause.** Only the upkeep's own record was asked which addresses outlast it.

**Fix.** [Another fix](core-old-address-beats-signed-url.md) covers the cosigners. For the replicas, `Chain.AddressesSince` asks every record after the trust file's newest, for upkeeps and recoveries alike.

**Test.** `TestAnUpkeepDropsAnAddressThatALearntEpochReplaced`.
