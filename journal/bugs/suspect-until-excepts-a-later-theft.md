# `explain --until TIME --rule except` also excepted thefts after that time

**Found by** a model acting as tester (`suspect-until-excepts-a-later-theft`).

**How it showed.** Once the witnesses had thinned their checkpoints, a theft of 8 s after the time was excepted, and stood. `--since` erred alike, and with `--rule void` both would undo honest changes.

**Cause.** The rule took a search's selection, which errs wide.

**Fix.** `except` and `void` are refused unless every selected change is surely within the times. The refusal lists the others, and names `--from` and `--to`. Leaving them out would be no safer: a theft that was to be voided would stand.

**Test.** `TestARuleByTimesNamesJustTheChangesWithinThemOrIsRefused`, on seeded thinnings.
