# The order of `recover --member-key` fell whole with one holder

**Found by** a model fixing [the same fault in an appointment](pilot-new-custodian-falls-with-one-holder.md).

**How it showed.** If a later recovery voided one member's enrolment, every other member lost its new key, and all that the key had signed.

**Cause.** One bind-keys named them all, and it fails whole if a holder is absent.

**Fix.** Each holder gets a change of its own. They travel, are signed and are submitted as one bundle. An order that 0.11.0 drafted is kept while its keys are the same, since trustees may be signing it.

**Left.** An order that is logged already. [No version of the rules helps it](../rules-7.md#left-out).

**Test.** `TestEachHolderGetsAnOrderOfItsOwnAndOneSigningCoversAll`, seen failing.

**Cost.** With several holders, `member-keys.change` is a bundle, and the briefing has `more_orders`. A trustee's program of 0.11.0 shows and signs only the first.
