# `--new-keys` counted the registrar's keys of an old epoch

**Found by** a model acting as tester of the operator's tools.

**How it showed.** With the founding's trust file, a registrar who had three keys got one.

**Cause.** The keys were made before the chain was brought up to date.

**Fix.** The newest epoch is learned first, as it is before `--skip-mirror` is checked. It costs one more poll of the cosigners.

**Test.** `TestASecondRecoveryWithTheFoundingTrustFileGoesByTheNewestEpoch`.
