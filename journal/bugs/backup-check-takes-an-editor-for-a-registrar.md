# `backup check` took any contact of the pool for a registrar

**Found by** a model that read the code of 0.6.0, as a lead. A model acting as fixer reproduced it.

**How it showed.** A backup that was signed by a pool contact with only the edit role passed without `--signer`.

**Cause.** The check asked only whether the key was a contact.

**Fix.** It needs the transfer role, as a registrar's approval does.

**Test.** `TestCheckFollowsTheRegistrarsOwnChangesOfKey` in `internal/backup`.
