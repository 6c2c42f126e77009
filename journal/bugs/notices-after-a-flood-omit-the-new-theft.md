# After a flood, a holder's notice left out the theft

**Found by** a model acting as tester of the operator's tools.

**How it showed.** An intruder logged over 10,000 forged changes about a holder, and then stole from it. The notice listed only the flood. A flood that an earlier recovery had dealt with came back in the next one's notices, and could fill them too.

**Cause.** A notice took its holder's first 10,000 verdicts. And a verdict counted as told only if the findings listed it, which after a flood most are not.

**Fix.** [Nothing is cut](../notices.md#a-flood): the rest goes in further parts, and kinds of change take turns. After a flood, old verdicts are known from the previous recovery's own list.
If no copy has that list, they are told again, as a kind of their own.

**Test.** `TestAFloodAboutAHolderCrowdsNothingOutOfItsNotices` and `TestNoticesDoNotRepeatAnEarlierRecoverysFlood` in `internal/recovery`.
