# `route compare` accused ROAs of numbers that had left

**Found by** a model acting as tester of the standards and formats.

**How it showed.** After a transfer to another registry, no comparison came out clean.

**Cause.** It did not ask whether a holder stands for another registry.

**Fix.** Such holdings are passed over. A ROA that also covers numbers of this registry is still compared.

**Test.** `TestRoutesOfNumbersThatLeftTheRegistryAreNotCompared`.

**Cost.** None.
