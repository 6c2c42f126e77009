# `verify --certificate` misses a voided piece that WHOIS `-M` shows

**Found by** a model acting as tester of the clients.

**How it showed.** A record lies across one edge of the range, and a recovery voids an edit to its piece inside. The saved `-M` answer shows that piece, and `verify --certificate` exits 3, saying that the recovery undoes none of the answer's last changes. M12 asks for 4, which `-m` gets. Release 0.6.0 did not list the piece.

**Cause.** `edgePieces` takes pieces from `Record.Pieces`, which are in no verified answer's `Records`, and `partsOf` in `internal/cli/verify_recovery.go` reads only those.

**Fix.** A verifier's reading adds the objects that a list shows to its answers. The tester's script now gets 4.

**Test.** `TestAPieceAtAnEdgeIsAmongWhatAnAnswerRestsOn`.
