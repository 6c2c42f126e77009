# RDAP and WHOIS did not say where a reverse zone had gone

**Found by** a model acting as tester of the standards and formats.

**How it showed.** `/domain/` gave 404 for numbers whose `/ip/` gave a redirect.

**Cause.** The answers about zones never asked whether their holder stands for another registry.

**Fix.** From wording 10, RDAP redirects, and WHOIS names the registry.

**Test.** `TestNumbersLeaveForAnotherRegistry`.

**Cost.** None.
