# `rule --void` dropped the void if the intruder had logged the sale again

**Found by** a model acting as tester (`suspect-replayed-copy-drops-a-void`).

**How it showed.** The trustees moved a theft's start past a coerced sale, and voided that by name. `rule` left the void out, "since it falls anyway", and the sale stood.

**Cause.** The command predicted that the sale would fall, from the ruling before the step. It also took a copy beyond the last audit's head for one that stood.

**Fix.** A void is left out only if its entry falls for a reason that no ruling gave, and the void would take a copy that other keys signed. The replay then has the last word: the step is refused if a change that was to be voided stands, or if a void takes a copy that stood. `explain --rule void` and disputes go the same way.

**Test.** `TestACopyThatIsLoggedAfterTheAuditDropsNoVoid`.
