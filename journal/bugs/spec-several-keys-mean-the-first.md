# A `.pub` file with several keys meant its first

**Found by** a model acting as tester of the standards and formats, as a lead.

**How it showed.** The output of `ssh-add -L` was taken with no warning, so an enrolment could name a login key.

**Cause.** The parser's remainder was ignored.

**Fix.** Such a file is refused.

**Test.** `TestAFileOfSeveralPublicKeysNamesNone`.

**Cost.** Whoever relied on the first key must cut the file.
