# After a flood, a mirror that showed fresh junk failed every `trustee check`

**Found by** a model, from a lead that an earlier fix left.

**How it showed.** The witnesses signed 3,800 checkpoints that nobody holds. One mirror answered only under `/log/`, and served each run another made-up round. If its size was that of a branch which the record names, no `--give-up` covered it. If it grew, each check asked for a new one. So no trustee could pass the record. With junk that never changed, `--give-up` did. A recovery with no flood and no ruling passed, and so did release 0.6.0.

**Cause.** Since "Ask the trustees about three more rounds that the evidence cannot place", a silent mirror's copy counts as a history that may have been saved. A trustee agrees to lose one history at a time, and could not leave the mirror out, as `recover` can.

**Fix.** `trustee check` takes `--skip-mirror`, and warns that it did not read that copy. The evidence of one run fits an honest mirror too, so a person decides. To take the cause back would again give up, unasked, a saved sale that only a silent mirror serves.

**Cost.** Such a mirror still fails the first check. A trustee who skips an honest mirror may pass the loss of what only it holds.

**Test.** `TestATrusteeCanLeaveOutAMirrorAndIsToldSo`, seen failing. It covers the flag and its warning. The junk itself was tried only with a script, on the real programs.
