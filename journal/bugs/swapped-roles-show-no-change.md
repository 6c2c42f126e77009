# A witness and a mirror could swap roles unseen

**Found by** a model that read the screen which a trustee gets before an upkeep's fence. Its lines did not say whether a witness or a mirror was being replaced.

**How it showed.** For a roster in which a witness and a mirror had changed places, `Config.Changes` listed nothing. So "Changed since the epoch before" left the swap out, although mirrors are sent members' documents and witnesses are not. `upkeep` and `recover` use the same list to tell whether a roster differs.

**Cause.** The list compared the two descriptions as sets of lines, and a member's role was only in the heading above it.

**Fix.** Each member's line is compared, and shown, with its role.

**Test.** `TestAWitnessAndAMirrorThatSwapRolesAreAChange`, in `trust`.
