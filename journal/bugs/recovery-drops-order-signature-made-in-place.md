# `recover` dropped a signature on the members' order

**Found by** a model acting as tester of the fixes to recovery and upkeep.

**How it showed.** One trustee signed the directory's own record and two sent copies. The order ended with two signatures.

**Cause.** The merged record took the first copy's briefing, which holds the order, and was written over the directory's own.

**Fix.** The merge starts from the directory's record. The copies' orders are merged later, as before.

**Test.** `TestTheOrderKeepsASignatureThatWasMadeInPlace`.
