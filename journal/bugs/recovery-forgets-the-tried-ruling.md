# A recovery forgot the ruling that had just been tried, and certified the theft

**Found by** a model that used 0.14.0 as an operator would.

**How it showed.** `cadastre rule` drafted a ruling and showed the theft undone. `cadastre recover` in the same directory, without `--ruling`, exited 0 with the theft standing, and said nothing of a ruling.

**Cause.** A recovery remembered only the rulings that it had been given itself, and only once its fence was drafted.

**Fix.** Every command that is given a ruling notes its digest in `tried-ruling.json`. The findings could not serve, since the monitor replaces them. A `recover` without `--ruling` stops before it drafts a fence or a record under any other ruling, and names both choices. A record that is signed already can only be warned of. The certificate clears the note.

**Test.** `TestARecoveryDoesNotForgetTheRulingThatWasTried`, seen failing.
