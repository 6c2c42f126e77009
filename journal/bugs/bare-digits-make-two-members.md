# `1 234`, or `1,234` alone, was read as AS1 and AS234

**Found by** a model, as a lead left by [the earlier fix](sdk-thousands-separators-become-members.md).

**Cause.** Each is also a good list, so no look at the file can tell.

**Fix.** `route as-set` and `route providers` demand `AS` before each number.

**Test.** `TestAThousandsSeparatorMakesNoSecondASNumber`.
