# A ruling read `null`, or a missing `first`, as entry 0

**Found by** a model using the product as its users would.

**How it showed.** `{"give_up": {"entries": [{"first": null, "end": 512}]}}` allowed the loss of every entry up to 512, and `"void_irregular"` without `first` reached back to the founding.
A `null` in `except`, `keep` or `revive` named entry 0. A file that held only `null`, as `jq` writes for a missing key, was an empty ruling.

**Cause.** Go's `encoding/json` leaves a value as it is for a `null` and for an absent key. Only `from` and `index` were pointers, which tell those from 0.

**Fix.** A ruling may have no `null` anywhere, and each range needs its `first`. Unknown and repeated keys and wrong types were refused already, and the test now has those too.
No release wrote a `null` in a ruling, so those in a recovery's directory still open.

**Test.** `TestNoMissingValueInARulingReadsAsEntryZero`.
