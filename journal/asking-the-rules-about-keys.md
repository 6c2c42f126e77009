# Asking the rules about keys

**The problem.** The findings, the notice and `--member-key` each decided whether a holder could still act, and none knew of the routing threshold. The notice also had its own idea of whose change was its holder's.

**The choice.** `rules.Signatories` is one holder with its contacts, and runs the rules' own checks of authority and demand on them. `Lacking` adds imaginary keys until a new contact would pass, so it has no formula to fall behind.
A seeded test holds both answers to what `Admit` then does, on 200 holders with ranges and thresholds.

**What a notice offers.** Three rules were tried against the tests that repeat every undone change.

| Rule | Result |
|---|---|
| The present keys suffice, for every change | Too strict. An honest editor whose role a thief had granted could repeat nothing. |
| The keys suffice for a transfer; a voided change only if it is a purchase or a return to the pool | It passed, and [a tester broke it](bugs/rulings2-notice-offers-a-forged-return-to-the-pool.md) with a withdrawn return. |
| **The keys suffice for a transfer; a voided change only if it is a purchase** | Chosen. A return to the pool is made afresh, with `transfer`. |

If the holder's own signer stands and the change is voided all the same, the trustees ruled against it or against its buyer. A notice cannot tell which, so it does not offer it.
A second tester then found a sale that fell as `dependent` before its withdrawal could show. So a seller is offered only what fell at its numbers, when the rules had passed all else.
