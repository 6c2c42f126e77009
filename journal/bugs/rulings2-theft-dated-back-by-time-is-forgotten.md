# A certified theft that was dated back by a time was forgotten

**Found by** a model acting as tester (`rulings2-theft-dated-back-by-time-is-forgotten`).

**How it showed.** In a second incident an audit tried an earlier `"since"` for a certified key. `recover` without `--ruling` exited 0, and the earlier sale stood.

**Cause.** `Draft.Beyond` took any such theft for a repeat. That errs safely where a repeat is refused, and unsafely where it is passed over. It also passed over a theft with fewer exceptions than the certified one.

**Caused by a fix?** Yes, by 93cea305.

**Fix.** A tried theft counts as certified only if the certified ruling loses nothing of it. `recover` still refuses a `"since"` for a certified key, and now says first to give `"from"`.

**Test.** `TestOnlyWhatARecoveryCertifiedInFullNeedsNoTakingBack` and `TestARecoveryCertifiesJustWhatPeopleDecided`.

**Cost.** A theft with `"since"` that was tried in one directory, and certified from another, must be taken back before the next recovery in the first.
