# WHOIS said that numbers had left for `olddb`

**Found by** a model acting as tester of [the dates of dumps](../attack-dates-0.15.md).

**How it showed.** A query for the holder that keeps a dump's dates said that its numbers had left for another registry.

**Cause.** That holder is marked as another registry, so that the registrar must approve its handle.

**Fix.** WHOIS and RDAP make an exception for that mark.

**Test.** `TestNothingHasLeftForTheOldDatabase`.
