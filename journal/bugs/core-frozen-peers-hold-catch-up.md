# Frozen peers held a catch-up, though a mirror answered

**Found by** a model acting as tester of the core, on release 0.5.0. Its script was lost, so the bug was reproduced by the test below.

**How it showed.** Each frozen peer ahead of the mirror cost 15 s, at every catch-up.

**Cause.** `Archive.CatchUp` had a loop of its own, which waited out each copy. Reads already asked the next copy beside a late one.

**Fix.** A catch-up fetches its skeleton and each chunk through `logstore.ask`, as reads do, and takes the first reply that proves itself. It first asks for
one hash, so that a frozen peer costs one second and not the turn of a large request. The copy that answered is asked first from then on. Late requests are
now cancelled once the answer is in, those of reads too.

**Cost.** One more round trip for each catch-up. On a link where a chunk takes over 15 s, a second copy is asked for the same chunk.

**Considered.** A whole catch-up from each copy side by side. All would append, and all would share a narrow link from the first second.

**Test.** `TestCatchUpAsksTheNextCopyWhileAFrozenOneIsStillAsked`.
