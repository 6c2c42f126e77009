# One junk entry stopped every notice

**Found by** a model acting as tester of the readers.

**How it showed.** An intruder logged a change for an id with the pool's first 16 bytes. After the recovery, `cadastre notices`
failed with "it leaves out entry 12", and wrote no file.

**Cause.** The index of verdicts knows a holder by half of its id, on the guess that ids are hashes. A forgery can name any id.
The verifier took each match for a change of the holder's, the writer listed by the whole id, and it stopped at its first failure.

**Fix.** A notice proves the other matches as entries too, and the verifier sees that they name somebody else. A notice that
cannot be made no longer holds up the others. `watch` already compared whole ids.

Showing every id its lookalikes would let 10,000 junk entries cost 100 million proofs. So an id that was never enrolled gets no
index if it has lookalikes, and nor does a holder with more than 10,000. Those notices list everything, without `complete`.

**Test.** `TestLookalikeIDsCostNoHolderItsNotice`. No test reaches the going on after a failure, for want of another way to fail one notice.

**Cost.** No new format, but release 0.11.0 refuses a notice that has lookalikes, so its holder needs the newer `cadastre verify`.
