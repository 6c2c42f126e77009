# An exception for the registrar's approval let a thief confirm the sale

**Found by** a model acting as tester of the fixes to disputes.

**How it showed.** The ruling excepted the registrar's signature on a sale. The thief confirmed the sale with the seller's key, and the seller was never asked.

**Cause.** An exception for any signer was taken for the trustees' word on the holder's signature.

**Fix.** Only an exception for one of the holder's own keys counts.

**Test.** `TestAnUnconfirmedDisputeClosesNoLead`, seen failing.

**Cost.** None.
