# `--max-length 024` was saved as 20

**Found by** a model acting as tester of the standards and formats, as a lead.

**How it showed.** The route was signed with another length than was typed.

**Cause.** pflag reads integers as Go does.

**Fix.** Every integer flag of both programs drops leading zeros, in one place.

**Test.** `TestALeadingZeroIsNotOctal`.

**Cost.** None.
