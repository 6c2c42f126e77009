# Trustees with a trust file from before a recovery signed a post-dated order

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** They signed offline, with a warning. The order was held back, and undid a later one.

**Cause.** `change sign` let any unknown epoch pass, so that a recovery's order could be signed before its epoch opens.

**Fix.** A trustee's key refuses it. That order is signed along with its record, by `--member-keys`, or with the new trust file.

**Test.** `TestATrusteeSignsNothingForAnEpochThatItCannotCheck`.

**Cost.** `change sign` no longer signs `member-keys.change` before the epoch opens.

**Left.** Offline, a trustee whom the trust file does not list is taken for a member, and is only warned.
