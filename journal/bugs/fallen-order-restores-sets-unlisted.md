# Sets that came back when an order fell were in no list

**Found by** the models that fixed and tested the sets of 0.12.0, which left it as a known issue.

**How it showed.** A ruling voided an order to delete an AS number's record. The sets came back, and neither the audit nor the notice said so.

**Cause.** Under version 7 only an order's deletion ends sets, and the list was made without the signers.

**Fix.** It asks for the signers of such a deletion. **Cost.** None to speak of. The members of a later order that the deletion had spared are listed too.

**Test.** `TestSetsThatAFallenOrderHadEndedAreListed`, and for a holder's own deletion `TestNoSetIsListedThatAFallenChangeHadLeftAlone`.
