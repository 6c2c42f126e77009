# Updates took over 2 s when a leader among far cosigners went silent

**Found by** a model, in measuring 0.9.0.

**How it showed.** The slowest update took up to 2.47 s, and over 2 s in 4 of 9 runs at the peak.

**Cause.** Rounds ran in turn, which left 140 to 310 ms for admission and for the client.

**Fix.** [Rounds overlap](../failover.md#rounds-that-overlap).

**Tests.** `TestEarlierOfTwoOpenRoundsIsSavedByItself` in `internal/replica`. `internal/drill/time-failover.sh` times it.
