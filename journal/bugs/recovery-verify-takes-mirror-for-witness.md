# `verify` took one mirror's answer as proof that a head was witnessed

**Found by** a model acting as tester of recovery.

**How it showed.** A certificate whose last round one mirror and no witness had signed got no line under "Not proven".

**Cause.** Any one answer that equalled the head counted, a mirror's or a liar's too.

**Fix.** `verify` uses [the one rule](../open-round.md), asks for a quorum of witnesses, and names the entries that lack one. New
certificates carry the proofs of longer answers. One of 0.4.0 has none, so if its fence fell under load it may get this line. It
still verifies.

**Test.** `TestMirrorsAndAFewWitnessesDoNotProveAHeadWitnessed`.
