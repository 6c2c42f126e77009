# A set change that was in doubt at the adoption of version 7 was never settled

**Found by** a model acting as tester of version 7 of the rules, with members' commands running during the upkeep. No release had it.

**How it showed.** Every rerun of the `route as-set` command exited with status 3, and said both to send the same change again and to draft it again.

**Cause.** Only a final refusal ends a doubt. Replicas and clients knew two ends to a change's life, a recovery and the lapse of its stamp. The adoption is a third, for a change that writes version 6's fields.

**Fix.** Both ask `rules.CheckRetired`. A replica's refusal is final once the adoption is saved, and a client believes that only of a cosigned head under version 7. The next run drafts the new form.

**Test.** `TestTheAdoptionMakesTheRefusalOfAnOldSetChangeFinal`, `TestOnlyAProvenAdoptionEndsTheDoubtAboutAnOldSetChange`.

**Cost.** None. A member's program of 0.11.0 stays in doubt until it is upgraded.
