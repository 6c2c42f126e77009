# The move to TLS left the first mirrors with `http://` peers

**Found by** a model acting as tester of the core, as a lead.

**How it showed.** By reading: the steps never restarted a mirror once its own and later URLs were in the trust file.

**Cause.** A mirror reads the trust file only as it starts.

**Fix.** [The procedure](../../CHANGELOG.md#move-a-registry-off-http) has a last step that restarts every mirror.

**Test.** None: only the steps changed, and they were not run.
