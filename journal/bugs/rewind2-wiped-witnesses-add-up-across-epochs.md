# Witnesses that lost their disks in different epochs got a fork certified

**Found by** a model tester of the second [rewind](../rewinds.md), as `rewind2-wiped-witnesses-add-up-across-epochs`.

**How it showed.** With one wiped witness in each of two epochs, retired keys had both cosign a fork. Three checks and `verify --log` passed its rewind.

**Cause.** The rule counted undated signatures against a budget that each epoch renews. A fix caused it.

**Fix.** The rule was reverted, in 61b8e7c5, before any release.

**Test.** None, since nothing writes or accepts a rewind.
