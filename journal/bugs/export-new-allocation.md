# An edit key rewrote the registry's statistics, and a new allocation had no country or date

**Found by** a model that used the product as an outside user would, on release 0.7.0.

**How it showed.** An allocation was exported as `ZZ` and `00000000`, and its holder alone could then set any country, day or status.

**Cause.** Those columns came from fields that were the holder's like any other, and a transfer drops them.

**Fix.** See [the registry's facts](../registry-facts.md).

**Test.** `TestAHoldingsFactsNeedTheRegistrarAndTheHolder`, `TestTransferredNumbersHaveTheirHoldersCountryAndTheTransfersDate`, `TestANewAllocationHasItsHoldersCountryAndItsDate`, `TestAnAssignmentCannotStandInForItsHoldingWithOtherFacts`, `TestAHolderAloneChangesNoRow`.
