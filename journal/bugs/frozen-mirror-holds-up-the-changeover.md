# One frozen mirror holds up the first record of version 3

**Found by** the project's own [check of its promises](../promise-checks-0.17.md). It is **partly open**.

**How it shows.** Before its fence, `recover` waits about 10 s to hear whether that mirror reads version 3. An upkeep that would write the first such record refuses, and names `--drop-base all` and `--roster` as ways on. In a registry founded before release 0.15.0, a recovery then drops every base, which costs the next sitting a whole replay.

**Cause.** A silent mirror may be of a release that cannot read the record, and would then be lost to the next epoch. Nothing remembers what it last said.

**What is fixed.** A younger registry's recovery keeps its bases, and [a fourth sitting](board-five-sittings-hang-on-one-key.md) lifts a base above a bare quorum.

**Not tried.** Having the leader remember each cosigner's release, which would be an intruder's word in a recovery. Taking the silent mirror for upgraded, as the test demands, would guess at what only its operator knows.

**Test.** `TestKnownIssueOneFrozenMirrorHoldsUpTheFirstRecordOfVersion3`, in `internal/node/cosigners`.
