# An unconfirmed dispute voided a sale that the trustees had excepted

**Found by** a model acting as tester of the fixes to disputes.

**How it showed.** The trustees excepted a genuine sale to a suspect. A thief's spare key disowned it, and it fell with no caution.

**Cause.** To void a sale to a suspect counted as harmless.

**Fix.** [Every file that adds to the ruling now waits](disputes-forged-gift-takes-an-allocation.md).

**Test.** `TestAnUnconfirmedDisputeVoidsNoExceptedSale`, seen failing.

**Cost.** None of its own.
