# A test's simulated clock crashed the tests after it

**Found by** the full run of the tests, in `internal/provenlog`.

**How it showed.** `receive on synctest channel from outside bubble` ended the package, in a test that uses no bubble.

**Cause.** Zstandard's coders have channels, and are pooled. A new test of a known issue made one inside a bubble, and a parallel test took it.

**Fix.** A probe in each pool, under every test that has a bubble, found three older tests that do the same. All four run in a process of their own.

**Test.** None can show it at will.
