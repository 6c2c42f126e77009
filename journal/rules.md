# The shape of the rules

## Problem

A recovery drops forgeries from the middle of a history. Whatever validity reads is a way for an
innocent change to fall with them, and whatever it does not read is a way for a forgery to survive.
The design fixed the principles (stamps, judging address by address, no state hashes in a change).
These are the choices that it left open, and the places where we departed from it. They rest on
counter-examples, most of which are now scenarios in `internal/replay/testdata`, not on measurement.

## Choices

**A record change names its holder.** The laxer option was to accept any key that may edit for
whoever holds the address. Counter-example: a consultant's key is a contact of both the victim and an
innocent buyer. Its edit, meant for the buyer's stolen block, would land on the victim's record after
the recovery. Naming the holder costs 32 bytes, which the segment's dictionary removes.

**An edit is atomic at each address.** The design writes field by field. Then an edit of two fields
could half apply, "partly applied" would need a list of fields as well as of numbers, and "what was
quarantined stays quarantined" would need the same. Stamps are still per field, so edits to different
fields never conflict. The two differ only when a signed change was hidden and logged late.

**A name has a kind.** A holding's own record and an assignment can have the same range, and a
transfer treats them differently: the first describes the seller and is always dropped.

**The context is in the entry.** Hashing it in implicitly would save 32 bytes that compress to
nothing. Written out, a change from before a recovery gets the verdict "replayed" rather than "bad
signature", and signature checks stay free of state.

**Stamps are checked before title.** With title first, an old sale logged again is "unauthorized", a
root cause that accuses its honest signers. With the stamp first it is "superseded".

**Tombstones expire as of the last change, not the last entry.** The first plan pruned by log size.
But a recovery record holds a state root and is followed by a seal, and the record's own length moves
the seal: about one recovery in 65,536 would have had two different roots.

**Import happens only at the founding.** A live import spans many batches and can stop halfway.
Founding is offline and atomic. Later arrivals are transfers.

**Epoch records are cut into parts.** With 1,000 witnesses a record is larger than a tile entry may be.

## Explaining a skipped change

- *A shadow state* that applies everything, as the corrupted replicas did, was the first idea. It
  doubles the hot path, and it guesses: the attacker could have put anything in that state.
- *Taint by holder or record* blames everyone who touched what a forger touched.
- *Claims* (chosen): a skipped change claims what it would have provided, and a failed change is
  dependent only if all that it lacked is claimed. This is a pass over the quarantine alone.

Claims on numbers are kept for each holder. With one claim for each number, the attacker could log
a junk transfer over a resold block and turn the innocent buyer's changes into root causes.

## Why validity is lax

Validity is as lax as safety
allows, because each condition is a way for an innocent change to depend on a forged one.
