# A failed search of the copies was made again after the fence

**Found by** a model acting as tester of 0.14.0.

**How it showed.** Copies were altered in many places, and none had the head's end. `recover` searched them for 10 to 80 s, said nothing, fenced, and made the same search before it refused.

**Cause.** The sources are opened afresh after the fence, and what a pool of them had learned went with it.

**Fix.** One pass of a recovery remembers how each search between landmarks ended, found or not, with the names and sizes of the sources. After a failure it still tries each source's own version, so one that was mended meanwhile is found. Nothing is remembered if a source went unread. `recover` also says before the fence that a refusal is likely.

**An option that lost.** To refuse before the fence would leave the intruder writing, and a cut needs the fence's answers.

**Test.** `TestALongSearchOfTheSameSourcesIsNotMadeAgain`, seen failing without the memory.

**Left.** A source that is mended in part during that pass, to the same size, may be seen only by the next run. A search that needs no landmarks is still made twice.
