# Two wide verdicts blocked the history of an entry between them

**Found by** a model that reproduced known issues.

**How it showed.** Two partly applied transfers over 64,000 IPv6 ranges made a page of one entry take 10.5 MB. An unrelated holder's `history --all` failed.

**Cause.** That an entry was kept is proven by the verdicts on both sides, and clients took 8 MiB.

**Fix.** The proof cannot be made smaller: a verdict's hash starts with its index and goes on over all its ranges, and released certificates fix that form.
So clients read up to 80 MiB of a history page or of a write's reply. Past 64 MiB of verdicts for one entry, the replica leaves them out, and the history goes on with that standing unknown.
A batch that was sent again repeated such verdicts for each change. Past 4 MiB of them, the rest of its changes now come back `unknown`. The sender is charged for those bytes.

Clients of 0.4.0 keep their limit of 8 MiB.

**Test.** `TestAnEntryBetweenTwoWideVerdictsIsStillProvenKept`, `TestVerdictsThatNoReplyCanHoldDoNotBlockAHistory`, `TestABatchThatIsSentAgainDoesNotMultiplyWideVerdicts`.
