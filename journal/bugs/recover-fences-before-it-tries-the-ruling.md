# `recover` stopped writes, and only then refused its ruling

**Found by** a model, by running release 0.7.0 on a local registry.

**How it shows.** A ruling named a mistyped key. `recover` fenced the epoch, replayed, and refused as `unmatched-ruling`, with writes stopped until the trustees had agreed on another.

**Cause.** Only a replay can tell, and one ran before the fence only if an audit had met irregular changes.

**Fix.** It now runs for any ruling that no audit in the directory has found usable: see [what is tried before the fence](../before-the-fence.md).

**Test.** `TestAnUnusableRulingFencesNothing`.
