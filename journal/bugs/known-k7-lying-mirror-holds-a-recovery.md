# One mirror held a recovery by dragging a tail that only it had

**Found by** a model reproducing known issues.

**How it showed.** The log key had 60,000 junk entries witnessed, and gave them to one mirror, which took 13 s for each tile. After two
minutes `recover` was still reading, with writes fenced, and had not named the mirror.

**Cause.** A patient read had no limit but each request's own.

**Fix.** Once all mirrors have answered the fence, a mirror's patient reads past the others' answers get a minute in all.
What has not come is unread, so the refusal offers no ruling. It names the mirror and both ways on: `--source URL` waits without limit,
and `--skip-mirror` goes without. The cost is a second run if an honest mirror is slow and the only one that kept the log.

Two designs were not built. A least rate in bytes separates nothing, since the liar can pad its junk to any rate that an honest slow link
must be allowed. A limit on all of a mirror's patient reads would refuse a large honest recovery after one slow chunk, since a node is
read patiently from then on.

It [later came to apply while a mirror is silent](lying-mirror-holds-a-recovery-while-another-is-silent.md). At first it spared a tail whose every chunk came within 10 s, since that cannot be told from a flood
that an honest mirror holds. But the refusal gives nothing up, and `--source` is no ruling, so prompt reads now count too. The cost is a second run when only one mirror that answered has a long flood.
What a liar serves within its minute is still replayed.

**Test.** `TestAMirrorThatDragsATailOfItsOwnIsNamedAndCanStillBeWaitedFor`, `TestANodeThatOutlastsItsRationIsUnreadOnlyPastIt`, `TestPromptReadsUseUpARationToo`.
