# RDAP broke four demands of the profile that it claims

**Found by** a model that compared the product with outside programs and standards. Release 0.14.0 has it.

**How it showed.** A domain had no final dots and no `network`. A name below a delegated zone was 404. A range that had left in two transfers was not redirected.

**Cause.** Domains were added after the profile was read, and the test knew no such class.

**Fix.** Wording 13. [Each clause](../wording-13.md#the-nro-profile).

**Test.** `TestEachQueryGetsTheResponseThatTheProfileDemands`, and `checkProfile` on every response of every test.
