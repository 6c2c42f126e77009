# Before version 7, a lookup proved an existing set absent

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** `lookup set:NAME` printed that nothing is registered, while `route as-set show` listed the set.

**Cause.** The query reads a layer that is empty until the adoption.

**Fix.** The client's lookups refuse `set:` and `sets:` at such a checkpoint, and say what to ask. `verify` still accepts such an answer that 0.12.0 saved.

**Test.** `TestNoSetIsProvenAbsentBeforeVersion7`.

**Cost.** `Client.Set` gives an error there, not nil.

**This fix fell short:** see [the next](letter-verify-proves-a-set-absent-before-version-7.md).
