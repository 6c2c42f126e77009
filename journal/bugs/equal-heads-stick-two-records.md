# Two records whose heads have one size and different roots stick the registry

**Found by** a model acting as tester of the fixes to recovery and upkeep.

**How it showed.** The cosigners split between two such records, and each side cosigned its own opening. No recovery could go on from either, and the refusal asked for more witnesses online.

**Cause.** A cosigner that has cosigned an opening moves only to the same head or a longer one, since that opening may have saved a round. See [the bug that this rule ended](rival-recovery-drops-what-an-upkeep-saved.md).

**Fix.** A ruling. Such a cosigner now answers the fence of the other record, which binds it to nothing. It takes the next record only if that lists its own head as abandoned, and it has cosigned nothing past its opening.
Before it drafts, `recover` asks the cosigners that show nothing under the fenced record which one they took. If that has a head on another branch, the refusal is `rival-opening`, with the `give_up` that names it.
So a change that the other opening saved is lost only as any other can be: the record, the certificate and clients say so. No format changes. The check before the fence still stands.

No way without a ruling is safe. Take 40 witnesses, a quorum of 30 and 9 liars, where 16 report opening A, 15 report B and 9 are silent. The silent may be the liars, and then neither opened. Or they are honest and signed A, and 9 of the 15 are liars who signed both: then A had 34, and saved its head.
The same holds with A and B exchanged, and the reports are the same in all three cases. So a tie broken by the root can drop a saved change unannounced, and signed statuses settle only the easy splits.

What is left: a record that is drafted while every cosigner of the other side is silent gives nothing up, and they do not follow it. `recover` drafts only once it knows the record of a quorum of witnesses, and [now of mirrors](silent-mirrors-hide-a-rival-opening.md), so that takes liars. A fenced epoch that never served costs one more question.

**Test.** `TestARulingGetsPastTwoOpeningsOnHeadsOfOneSize`, and `TestAGateLeavesItsOpeningForAHeadOfOneSizeOnlyIfTheTrusteesGiveItsOwnUp` in place of the test that was expected to fail.
