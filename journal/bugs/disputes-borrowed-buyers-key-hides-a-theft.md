# A thief hid a sale from the leads by making the buyer's key the victim's contact

**Found by** a model acting as tester of the fixes to disputes.

**How it showed.** The buyer's key was ruled stolen, with an exception for the purchase. The seller was never asked.

**Cause.** That exception passed for the seller's word, since the key was its contact too.

**Fix.** No key of another party to a change vouches for a member, in the leads or in a dispute.

**Test.** `TestTheBuyersExceptionSpeaksForNoSellerThatNamesItsKey`, seen failing.

**Cost.** A sale between holders that truly share a key stays open until its confirmation is accepted.
