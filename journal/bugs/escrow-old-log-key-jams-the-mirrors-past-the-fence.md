# Uploads that the stolen log key sent before the fence shut the recovery out of every mirror

**Found by** a model acting as tester of the mirrors.

**How it showed.** Eight uploads of 16 MiB repeated 20 tiny documents, of 20 packs. The mirrors worked at them long after the fence, and gave the new log key 429 until they were restarted.

**Cause.** All signers shared one room for bodies. The handler looked at the fence once, and then looked up every frame in the order sent, nearly each time reading a whole pack.

**Fix.** Each key has a room of its own, in every guard, so a stolen key keeps no trustee from reading either. An upload visits each pack and each document once. It looks at the fence before every step, and uploads queue for those steps where a fence reaches them.

**The same elsewhere.** A request's key was checked only before its body came. The old key could hold a body back until the new epoch had opened, and then use up that epoch's room for documents. The guard now checks again.

**Tests.** `TestFencedLogKeyUsesUpNothingThatTheRecoveryNeeds` and `TestFenceEndsAnUploadOfDocuments`, in `internal/mirror`.

**Cost.** A guard can hold 128 MiB for each key that it accepts, if all are stolen. Two uploads to different packs no longer sync side by side.
