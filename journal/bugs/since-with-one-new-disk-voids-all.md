# One witness with a new disk still let a ruling's `since` become entry 0

**Found by** a model acting as tester of the fixes to the nodes.

**How it showed.** After a theft one witness lost its disk, and 12 of the 16 were then replaced. The ruling was dated "from entry 0", and voided the member's enrolment.

**Cause.** [The earlier fix](since-after-new-witnesses-voids-all.md) took the time to precede the log if enough witnesses had a later checkpoint in the first epoch. It also counted those that had an earlier one, which show the opposite.

**Fix.** Only witnesses with nothing from before that time count, and it takes more of them than may lie or lose their disks. Otherwise the audit asks for `from`.

**Test.** The second case of `TestWitnessesThatJoinedLaterDoNotDateATheftAtTheFirstEntry`.
