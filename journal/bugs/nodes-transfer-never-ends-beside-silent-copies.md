# A follower that is catching up when its upstreams hang never follows a recovery

**Found by** a model tester before release 0.20.0, as `tnodes-one-way-never-ends`. [The fix for narrow links](../one-way.md) caused it, and no release had it.

**How it showed.** The replicas and mirrors freeze while a follower is catching up, and the registry is recovered on new servers. After 150 s the follower still asked the old ones. 0.19.0 followed within 4 s.

**Cause.** `fetch.OneWay` asked the copies that had failed again for as long as any call was open. Two that hang time out at different moments, so one always was. The caller never learned of a failure, and so never took a new goal or new peers.
Replicas' and mirrors' catch-ups, and the search for one document, go the same way.

**Fix.** A transfer ends once every copy has failed. The follower then followed within 20 s.

**Test.** `TestATransferEndsOnceEveryCopyHasFailed`.
