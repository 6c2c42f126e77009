# Eight leads on members' commands

**Found by** models acting as testers of members' clients, of transfers and of the promises, who [left them as leads](../leads-0.12.md). Each test here failed before its fix.

| How it showed | Cause and fix | Test |
|---|---|---|
| A refused bundle's file kept the registrar's approval. | The file is rewritten to note doubts. A refused change now goes back to the signatures that it came with. | `TestARefusedChangeOfABundleKeepsNoSignatureOfItsSubmitter` |
| Withdrawing a bundle of saved sales succeeded. | It skipped `NotSaved`. It now names and leaves out those that are saved, and fails if all are. | `TestWithdrawingABundleTellsOfTransfersThatAreSaved` |
| So did withdrawing a sale whose numbers had come back. | That the seller held them passed for proof. Their stamp must now be below the sale's too. | `TestASaleCannotBeWithdrawnAfterItsNumbersCameBack` |
| After a cut, a receipt replaced that of a change which was given up. | Files were named by index alone. The second entry's is `INDEX-DIGEST.tlog-proof`. | `TestAReceiptDoesNotReplaceThatOfAnotherEntryAtItsIndex` |
| A late step undid a sync whose clock had been set back. | `seq` is the clock. A sync now drafts above the noted steps of its head. | `TestALateStepDoesNotUndoASyncWhoseClockWasSetBack` |
| A late `record delete` undid a sync. | A sync read only syncs' notes. It now reads single commands' too, for the records that its file governs. | `TestALateCommandDoesNotUndoASync` |
| With a damaged note, a change in doubt was called refused. | `Sent` passed over the note. It now fails, and names the file. | `TestADamagedNoteDoesNotHaveAChangeInDoubtCalledRefused` |
| A refusal in a bundle hid status 4. | The last failure won. The order is now 3, 4, 2, also for a sync. | `TestABundlesStatusDoesNotDependOnTheOrderOfItsFailures` |

**Cost.** Signatures can no longer be collected by submitting a bundle that is refused: use `change sign`. While a `change submit FILE` stays unsettled, each sync that disagrees with it sends its precaution again.

**Left.** Notes have no checksums, so damage that still parses goes unseen.
