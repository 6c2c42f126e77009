# A phone number in three groups was published with no consent

**Found by** a model tester of release 0.17.0, as `listed-bare-phone-number-is-published`.

**How it showed.** `212 555 0100` in a description needed no `--publish`. It is part of Q25.

**Cause.** The last two groups had to be joined by a dot or a dash.

**Fix.** A blank counts too. Names and streets in free text cannot be recognised.

**Test.** The first table of `phone_test.go`.
