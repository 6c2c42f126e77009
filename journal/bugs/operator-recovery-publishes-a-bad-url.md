# `recover --replica` put a password or an impossible address in the record

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The URL was signed, logged and served to anyone.

**Cause.** The checks were in the roster's reader, which the flag does not pass through.

**Fix.** They are in `Chain.CheckNextConfig`, for each URL that the closing epoch does not have. An old mistake does not hold up a
recovery.

**Test.** `TestABadKeyURLOrRulingIsRefusedBeforeTheFence`.
