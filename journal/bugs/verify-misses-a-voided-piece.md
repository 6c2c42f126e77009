# `verify --certificate` misses a voided piece that WHOIS `-M` shows

**Found by** a model acting as tester of the clients.

**How it showed.** A record lies across one edge of the range, and a recovery voids an edit to its piece inside. The saved `-M` answer shows that piece, and `verify --certificate` exits 3, saying that the recovery undoes none of the answer's last changes. M12 asks for 4, which `-m` gets. Release 0.6.0 did not list the piece.

**Cause.** As the tester read it: `edgePieces` takes pieces from `Record.Pieces`, which are in no verified answer's `Records`, and `partsOf` in `internal/cli/verify_recovery.go` reads only those.

**Fix.** Open, and none was tried: it was found just before the release. An idea is to have `partsOf` read the pieces that the answer shows too. Nothing in a `state.Answer` may point into a proof's memory.

**Test.** The script of this name in `internal/e2e/known` is expected to fail. With `CONTROL=1` the record lies inside the range.
