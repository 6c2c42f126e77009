# A changed `--reason` was silently ignored once the fence was drafted

**Found by** a model acting as tester of the operator's tools, as a lead.

**How it showed.** A second `recover` or `operator upkeep` with another `--reason` asked for signatures on the first, which every lookup then quotes.

**Cause.** The option was read only when there was no draft.

**Fix.** A fence that no trustee is known to have signed is drafted again. A signed one stays, and the command says so. To refuse would delay a fence, or keep writes stopped, over its wording.

**Test.** `TestAnotherReasonReplacesAFenceThatNobodyHasSigned`, `TestAnotherReasonReplacesAnUpkeepsUnsignedFence`.
