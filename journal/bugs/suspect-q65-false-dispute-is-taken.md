# A thief's dispute went into the ruling, and the recovery removed the owner's key

**Found by** a model acting as tester of suspected bugs (Q65).

**How it showed.** A thief signed with a spare key that the owner's key was stolen. `rule` took it with no caution and named nobody
to ask. The recovery undid the owner's changes, and left the thief's key as the only one.

**Cause.** A dispute was taken unless a listed sign spoke against it, and a key that has done nothing shows no sign. One with a caution went in at once, too.

**Fix.** The default is turned round, in `disputes/harm.go`. Unconfirmed, a file can only call its own signer stolen, which is true
whoever wrote it, and take back its holder's sale to a suspect who has not moved the numbers. All else waits for `--accept`, and its
holder goes into the questions. So does a confirmation that would add an exception or close a lead.

That exception for a suspect [was later removed](disputes-forged-gift-takes-an-allocation.md).

Not built: taking an accusation of a key that sold to a suspect. An intruder can make any earlier buyer a suspect with one forged
gift, and so supply that evidence against the owner's key. For the same reason a suspect's objection holds a file back.

**Test.** `TestADisputeThatWouldHarmAnInnocentWaitsForAPerson`, and `TestNoUnconfirmedDisputeHarmsAnyone`, which replays
the log under random disputes. The tests that expected true files to be taken now expect them to be held back for no other reason.

**Cost.** Most true disputes need `--accept`, and `rule` exits 6 until they have it. A new theft costs one more pass over the chunks
in which its key signed. A person who accepts a false file is still believed.
