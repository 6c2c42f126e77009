# A copy behind a slow TLS handshake was never reached

**Found by** a model acting as tester of the core, on release 0.5.0. Its script was lost, so the bug was reproduced by the test below.

**How it showed.** A mirror that could cosign could not be repaired from: every request ended in "TLS handshake timeout".

**Cause.** A replica gave a dial and a handshake 2 s each, and other readers of an archive 3 s. Cosigning gave them 30 s.

**Fix.** All use `direct.SlowestConnect`, 30 s. That only frees the socket. The caller's deadline ends its own wait, and a connection that comes too late
for one request serves the next.

**Cost.** A host that drops packets takes as long to give up as a frozen one, where it took 2 or 3 s. A frozen one holds each abandoned socket for 30 s.

**Test.** `TestCopyBehindASlowHandshakeIsReached`, `TestMirrorBehindASlowHandshakeIsReached`.
