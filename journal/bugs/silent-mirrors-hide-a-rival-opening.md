# A record drafted while the mirrors of a rival opening were silent could never open

**Found by** a model that fixed [two records on heads of one size](equal-heads-stick-two-records.md), as a remainder.

**How it showed.** Only two of three mirrors had cosigned the other opening, and they were down. The trustees signed a record that gave nothing up. Once the mirrors were back they refused it, for good.

**Cause.** `recover` drafted once it knew which record a quorum of witnesses had taken, but an opening needs a quorum of mirrors too.

**Fix.** If the fenced epoch never served, it also waits for a quorum of the next epoch's mirrors. New ones count, so lost mirrors can still be replaced. The cost is that trustees cannot sign such a record while the mirrors are down.

Liars within those quorums can still hide a side that is wholly silent. Only hearing every cosigner would rule that out, and then one silent cosigner could stop the recovery.

**Test.** `TestNoRecordIsDraftedWhileTheMirrorsOnAnotherOpeningAreSilent`.
