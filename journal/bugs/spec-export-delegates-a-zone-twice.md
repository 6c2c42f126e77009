# An RPSL export had two `domain` objects for one zone

**Found by** a model acting as tester of the standards and formats.

**How it showed.** A /22 and a /24 within it were both delegated. The export had both objects for that zone, and `import` refused it.

**Cause.** The export wrote each record by itself. Only the zone file chose the most specific prefix.

**Fix.** Both now take the choice from `routes.Delegations`. WHOIS and RDAP read one zone from a proof, and already chose so.

**Test.** `TestAZoneIsExportedOnceForItsMostSpecificPrefix`.

**Cost.** An RPSL export passes over the records once more.
