# `--holder` selected a thief's namesake too

**Found by** a model tester of release 0.17.0, as `verdict-holder-flag-selects-a-namesake-too`.

**How it showed.** `explain key:KEY --holder ACME --rule except` excepted a theft for a second holder called `acme`, or for one whose handle spelt ACME's short identity.

**Cause.** The flag took every holder that the name fitted.

**Fix.** [One resolver](../one-resolver.md) refuses such a name, and lists each holder's identity. `key:HANDLE` asks it too.

**Test.** `TestAHandleThatTwoHaveOrThatIsANumberSelectsNeither` and `TestNoCommandTakesAShortIdentityForASquatter`.
