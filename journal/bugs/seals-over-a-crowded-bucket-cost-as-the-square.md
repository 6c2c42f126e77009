# Seals over one crowded bucket cost as the square

**Found by** a model acting as tester. It was a known issue, was moved to the limits in 534f1617, and is a known issue again.

**How it shows.** With the log key, n seals over one crowded bucket take `audit --scan`, the monitor and followers n × n time. A plain audit leaves some unchecked, and says so. No true seal is called false.

**Cause.** A bucket is one value of the trie, so each seal after a write to it hashes all of it.

**Fix.** None yet. A tree inside each bucket would change every root and proof, and so needs a new version of the state. [What else was tried](../wide-changes.md).

**Test.** `TestKnownIssueTrueSealsOverOneBucketCostAsTheSquare` counts the bytes that the check hashes. It takes the place of a test that expected the cost, and keeps its other checks.
