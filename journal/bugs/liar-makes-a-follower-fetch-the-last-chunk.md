# A lying mirror made each turn fetch the last chunk twice

**How it showed.** While one mirror sent false bytes, a waiting check or `recover` pulled up to ten times as much.

**Cause.** Only the first mirror was asked for just the new entries. The others were asked for the whole chunk, after the liar had sent that too.

**Fix.** Every mirror is asked for the new entries before any is asked for more.

**Test.** `TestALiarDoesNotMakeAFollowerFetchTheLastChunkAgain`.
