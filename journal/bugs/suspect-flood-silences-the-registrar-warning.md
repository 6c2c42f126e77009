# After a flood, trustees were not warned that the registrar's key had signed a forgery

**Found by** a model acting as tester, as `suspect-flood-silences-the-registrar-warning`.

**How it showed.** After 263,000 junk transfers, the registrar's stolen key forged a sale, and validly gave the thief a /8. The fence's screen for a recovery with no ruling had no warning.

**Cause.** The warning was worked out from the listed verdicts.

**Fix.** It goes through `Findings.Every`. See [Deciding by every verdict](../every-verdict.md).

**Test.** `TestAFloodDoesNotSilenceTheWarningThatTheRegistrarsKeyForged` in `internal/cli/trustee`.
