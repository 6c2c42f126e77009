# A padded copy of a signed record kept a recovery in a new directory from opening

**Found by** a model acting as tester of cosigning and the head.

**How it showed.** The witnesses had voted for a recovery's opening when its directory was lost. Two of them served the record with one more signature. A run in a new directory could take that copy, build another opening, and be refused for good.

**Cause.** A record's signatures are logged, but are outside its digest. The run took them from any one cosigner or source.

**Fix.** Only the recovery's own log key signs an opening. So the run asks the cosigners for their copies and their votes, and takes the copy whose opening has the most votes. With no votes it keeps what its directory has offered.
Failing that it takes a copy that more hold than may lie, less any bad signature, and else its own. A directory that has already made another opening goes over to the one that was voted for.
To drop bad lines alone would not do, since a liar can also drop a spare good one.

**Test.** `TestANewDirectoryOffersTheOpeningThatWasVotedFor` and `TestADirectoryThatHasMadeAnotherOpeningGoesOverToTheOneThatWasVotedFor`, seen failing.

**Cost.** One more question to a quorum of witnesses while writes are stopped.
