# A trustee with a trust file from before its appointment signed a post-dated order

**Found by** a model acting as tester of the project's own list of suspected bugs.

**How it showed.** `change sign` exited 0 with no warning. The order was held back, and undid a later one.

**Cause.** The stamp was checked only for a trustee of the file's own last epoch.

**Fix.** `checkStamps` checks it for every key, and asks who is a trustee only after the client has followed the epochs. It says so whenever it cannot check. `change submit --key` and the signing of a claim, which checked nothing, call it too.

**Test.** `TestATrusteeWhomTheTrustFileLacksSignsNoPostdatedOrder`.

**Cost.** A member who signs offline waits for the timeout if the file's checkpoint does not prove its stamp.
