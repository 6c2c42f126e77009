# A thief hid a sale from the leads by making the registrar's key the victim's contact

**Found by** a model fixing [a like bug](disputes-registrars-exception-clears-a-theft.md).

**How it showed.** The trustees excepted the staff's approval of a sale. The lead closed, and the robbed seller was never asked.

**Cause.** An exception for any of the seller's contacts counted as the seller's word, and any key can be made a contact.

**Fix.** The pool's keys vouch only for the pool, in the leads and in weighing a confirmation.

**Test.** `TestTheRegistrarsExceptionSpeaksForNoSellerThatNamesItsKey`, seen failing.

**Cost.** A holder that really signs with a registrar's key is asked about an excepted sale.
