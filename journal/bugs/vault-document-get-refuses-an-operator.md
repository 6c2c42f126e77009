# The help said that `document get` takes an operator's key

**Found by** a model acting as tester of the operator's tools. 0.13.0 shows it too.

**How it showed.** The help and docs/members.md offered the command to "the operator". A replica's `--operator` key was refused.

**Cause.** The words meant the registry's operator, whose key is the registrar's. A replica's operator reads documents only through its archive, as `backup` and `audit` do.

**Fix.** Both now name the parties, the registrar and the trustees. To admit more keys to personal data would be a feature.

**Test.** None, since only words changed.
