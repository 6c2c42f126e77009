# A ruling that was withdrawn with `{}` still kept its irregular changes

**Found by** a model acting as tester (`verdict-empty-ruling-keeps-the-irregular-decision`).

**How it showed.** A record was drafted under `{"irregular": "keep"}`. `recover` was then given `{}`, and certified the unapproved sale.

**Cause.** A draft did not say whether its decision came from the file or from `--irregular`, so it was always inherited, as a flag is.

**Fix.** `intent.json` says whether the flag gave it. A file replaces all that a file has said, so the line can also be deleted from a longer ruling. If the flag and the file disagree, `recover` refuses: the flag used to win in silence, even over a later edit under `--wait`.

**Test.** `TestAFileTakesBackTheDecisionOfAFileAndNotThatOfTheFlag`.

**Cost.** A recovery that an earlier release began with `--irregular` needs that flag again whenever it is given `--ruling`.
