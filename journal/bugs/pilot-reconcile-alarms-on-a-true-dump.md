# After a claimed holder's transfer, every run raised an alarm

**Found by** a model acting as tester of a pilot with a custodian.

**How it showed.** Even the registry's own export gave status 4.

**Cause.** The dump was compared with stored records. After a transfer a row has none, or part of one, and an export works it out.

**Fix.** For a holder with its own key, what an export says too is no difference: a row, the rest of an assignment, or a made-up `source` or `organisation`.

**Test.** `TestAMembersOwnTransfersRaiseNoAlarmOnceTheDumpHasThem`, which also checks that real differences still raise one, and the seeded `TestItsOwnExportRaisesNoAlarmWhateverAMemberHasTransferred`.

**Cost.** Every run works out the export's rows.
