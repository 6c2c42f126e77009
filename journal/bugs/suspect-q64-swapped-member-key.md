# A record with the true digest could carry another key for a member

**Found by** a model acting as tester of the project's own list of suspected bugs.

**How it showed.** The key in the enclosed order was swapped on the way to the trustees. They compared the digest and signed. `recover` took their copies and exited 0.

**Cause.** The order travels in comments, outside the digest. `Gather` passed over a returned order with another ID. Nothing checked the order's stamp either.

**Fix.** `ceremony.Digest` covers the record and its order, and is the one digest that `recover` and the trustees' commands print. An order with any stamp but that of the epoch's start is refused. If a trustee has signed an order that does more than the drafted one, `trustee merge` refuses the copy. `recover` names its keys, says how to void it, and exits 1. It still opens the epoch: stopping would void no signature, and would let a courier keep writes stopped.

**Test.** The three tests of `internal/incident/memberkeys`.

**Cost.** For a record with an order, 0.11.0 prints another digest, so the drafter and the trustees need the same release.

**Not taken.** A line in the record with the order's ID. Cosigners of 0.11.0 refuse a line that they do not know, and trustees would have to compare the digest all the same.
