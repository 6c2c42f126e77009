# A resumed watch took a theft by a removed key for the holder's own sale

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** An intruder sealed a state that listed a removed key with its old entry, and signed a transfer with that key. The watch did not flag it.

**Cause.** `vouchedFor` checked the entry that added a key, and nothing after it.

**Fix.** The position has fingerprints of the keys. A listed key that is not among them counts at once only if no ruling names it, and the history shows no removal up to the start.
A replica that also leaves the removal out of the history is still believed.

**Test.** `TestARemovedKeyThatIsListedAgainDoesNotCount`.
