# A key that came through a pipe could not sign a file

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** `change sign`, `change submit`, `custodian sign` and `custodian submit` said that `--key /dev/stdin` was no key file.

**Cause.** Each check before the signing read the file again. Release 0.11.0 did so only in `change sign`.

**Fix.** A command reads its keys once.

**Test.** `TestAKeyFromAPipeSignsAFile`.

**Cost.** None.
