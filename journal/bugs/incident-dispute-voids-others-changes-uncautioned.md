# A dispute voided other holders' changes with no caution

**Found by** a model acting as tester of the incident tools.

**How it showed.** The registrar's key disowned an honest sale that it had approved. A member's key disowned the order that gave two
holders their keys. Both were taken, and the other holders' changes fell.

**Cause.** The only harm to others that was looked for was a seller's taking back its own sale.

**Fix.** Every void [waits for a person](suspect-q65-false-dispute-is-taken.md), but that of a sale which a suspect still holds, and
the reason names another party to ask. Looking only at a change's parties would not do: to void one's own `add-contact`, or a sale
to a suspect who has sold on, undoes an honest buyer's purchase too.

**Test.** `TestADisputeThatWouldHarmAnInnocentWaitsForAPerson` and `TestNoUnconfirmedDisputeHarmsAnyone`.

**Cost.** Such a file needs `--accept`.
