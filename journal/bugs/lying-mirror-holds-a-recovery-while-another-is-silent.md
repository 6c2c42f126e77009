# One mirror held a recovery for as long as another was down

**Found by** a model reproducing known issues.

**How it showed.** With another mirror down, `recover` was still reading a liar's junk tail after 120 s, with writes fenced. With that mirror up it refused, and named the liar.

**Cause.** [The limit on a lone mirror](known-k7-lying-mirror-holds-a-recovery.md) applied only once every mirror had answered the fence. So the liar could also lift it, by not answering.

**Fix.** One other mirror's answer is enough. The refusal gives nothing up, so the limit is as safe as before. The cost is a second run, with `--source`, when the only mirror that is up and has the tail is honest and slow.

**Test.** `TestAMirrorThatDragsATailIsNamedWhileAnotherIsSilent`.
