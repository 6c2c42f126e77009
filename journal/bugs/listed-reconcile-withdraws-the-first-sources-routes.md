# One network of a second source made `reconcile` withdraw the first source's routes

**Found by** a model acting as tester, as `listed-reconcile-withdraws-the-first-sources-routes`.

**How it showed.** A daily job named a second source in `--own-source`, and accepted the loss of others. That source gained one `inetnum`. The run exited 0, and deleted all 8 routes of the main source, which the dump still had. A forgotten `--own-source` did the same to the second source.

**Cause.** Each run worked out afresh which sources count. With networks of two sources, the flag passed for the answer to a question that nobody had been asked.

**Fix.** The registry [keeps](../what-a-run-was-given.md) the sources that it follows. A run that would leave one out stops, and names `--own-source`, or `--accept-loss former-source`. A registry that has kept none stops if the run would end a route, domain or set that the dump has under such a source.

**Test.** `TestAFollowedSourceIsLeftOutOnlyWithConsent`, `TestARouteThatMovesToAnOpenSourceIsWithdrawn`, and the seeded `TestAJobThatGoesWrongIsStoppedAndASoundOneNever`.
