# Agreeing to lose a copy that ends in a hole loses any other of its size

**Found by** a model that fixed [the same bug for whole rounds](one-size-names-two-histories.md), by reading. A Go test shows it; it was not run on separate processes.

**How it shows.** The longest history has a hole, and a junk copy ends in it. The trustees keep the longer history, and agree to lose the copy. A saved copy of the same size then turns up, and `trustee check --give-up SIZE` passes its loss too. The record does name the hole as lost.

**Cause.** Neither the ruling nor the record has the root of a copy that ends in a hole, and a damaged copy may have none. From reading, the longer history too is given up by its size alone.

**A fix that failed.** "Let no size stand for two copies that end in a hole" was committed and reverted. It held an agreed size void where copies with different roots end at it. The test still showed the bug, since a check that reads only the saved copy sees one root. Worse, with two junk copies of one size the check failed though the trustee had agreed to that size, so junk could block a recovery.

**Fix.** Nobody agrees to a size any more: see [one rule for the head](../one-head-rule.md). A hole in which a copy ends takes a cut, by size and root, at the longer history or the shorter. Each check names every copy that it finds ending there.

**Test.** `TestACheckNamesEachCopyThatEndsInAHole`.
