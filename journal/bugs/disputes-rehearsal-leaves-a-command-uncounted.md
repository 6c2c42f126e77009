# The rehearsal of a ruling left a needed command uncounted

**Found by** a model acting as tester of the fixes to disputes.

**How it showed.** Since commit 0ec11e6a, the test learnt which files to accept from a `rule --json` that it neither counted nor held to its limit on output.

**Cause.** An operator needs that run too. And its text named only six of 21 files that were held back, while `questions.txt` named none.

**Fix.** `questions.txt` names each such file, with its reasons and the other party to ask. The test counts both runs of `rule`, and reads only that file.

**Test.** `TestThePlantedVerdictsAreReachedInFourCommandsByAskingTheMembers`, seen failing.

**Cost.** A ruling takes four commands, which is the test's limit. Release 0.11.0 took three.
