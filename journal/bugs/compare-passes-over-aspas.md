# `route compare` passed over a thief's list of providers

**Found by** a model acting as tester of 0.14.0 against outside programs.

**How it showed.** RPKI named a provider that the holder had not signed. The command said "0 unsigned", and exited with status 0.

**Cause.** It read only `roas`.

**Fix.** It reads the ASPAs in the spellings of Routinator and of old and new rpki-client, and refuses an item that fits none. It joins each customer's lists, and reports any difference from the signed one: a missing provider makes honest paths invalid.

**Test.** `TestPublishedProvidersThatNoHolderSignedAreListed`, seen failing, and `TestCompareFailsOnProvidersThatNoHolderSigned`.
