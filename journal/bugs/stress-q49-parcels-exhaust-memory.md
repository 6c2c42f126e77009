# A parcel of empty documents took 24 times its size once parsed

**Found by** a model acting as tester of floods and limits.

**How it showed.** Four parcels of 30 MiB, sent with a replica's key, took another replica past 1 GiB.

**Cause.** Nothing bounded the changes or documents in a parcel, and it was charged only until it was parsed.

**Fix.** Both are counted before room is made for them, against what an honest replica can send. Parsed parcels share 256 MiB until they are decided, and past that their changes are refused as busy.

**Tests.** `TestAParcelHoldsNoMoreThanTheAPILetsThrough` and `TestAParcelIsBusyWhileUndecidedOnesFillTheRoom` in `internal/replica`.

**Cost.** None below those 256 MiB.
