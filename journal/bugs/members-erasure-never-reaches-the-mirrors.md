# A member's erasure never reached the mirrors

**Found by** a model that read the code and manual of 0.7.0.

**How it showed.** `contact erase` said "Saved", and the personal data stayed on three mirrors. Only an order removed it there: one change for each document, signed by three trustees.
For a holder that had refused the trustees as its last resort there is no order, so its data stayed for good.

**Cause.** A mirror must not act on a member's key alone, which may be stolen, and nothing else was offered.

**Fix.** An erasure says where copies remain. Each mirror lists the erasures that wait, and the trustees sign that list once. A mirror erases only where both agree: the statement names the
erasure, and its own saved log holds it, by a party and for personal data. So the trustees gain no power over a holder that refused them, and a lying mirror can add nothing to a draft that counts.

A file of ordinary orders, signed by one command, needs no new format. It was not built, since it leaves out the holders that refused a last resort. Nor was one statement for "all erasures up to entry N":
the trustees would not see how many they pass on, and a flood by an intruder is just what they should notice.

A second model then used the commands as an operator would. A new draft, or any `--out`, replaced a signed file. And a mirror whose saved log ended before an erasure answered that none waits,
so `send` exited 0 with the data still there. That mirror now keeps the statement and answers 503.

**Tests.** `TestMirrorThatIsBehindDoesNotSayThatNoErasureWaits`, `TestMirrorErasesWhatBothAMemberAndTheTrusteesAskFor`, `TestTrusteesPassAMembersErasureOnToEveryMirror`.
