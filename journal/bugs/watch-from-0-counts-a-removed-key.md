# `watch --from 0` counted a removed key, if the replicas gave no history

**Found by** a model acting as tester of the clients.

**How it showed.** An imported holder removed a key, and later raised its manage threshold. With histories failing, a sale by the removed key was printed as the holder's own.

**Cause.** The watch began with the present thresholds, and asked the replicas even for the empty history below entry 1. When that failed, the removal was judged by the higher threshold.

**Fix.** A watch of the whole log starts from no keys and asks nothing. From any other start, a removal that cannot be judged [takes the key away](watch-counts-an-intruders-key.md).

**Test.** `TestAWatchOfTheWholeLogNeedsNoHistoryForItsKeys` and `TestARemovedKeyDoesNotCountWhenThePastCannotBeRead`.
