# Once an audit had waited 30 s, honest sales were called lapsed

**Found by** a model acting as tester of the fixes to dates.

**How it showed.** Twelve near witnesses had missed 14 timely sales, and 21 others were 3 s away. The audit accused three.

**Cause.** The [limit on all waits](one-slow-witness-holds-each-lapsed-sale.md) was short, because hung witnesses used all of it.

**Fix.** Those now [cost one wait](twelve-hung-witnesses-cost-forty-seconds.md), so the limit is five minutes. Some limit must stay, since ten slow witnesses and a flood of sales could otherwise take the hour. Past it a sale may be listed as doubtful, and the trustees keep it.

**Test.** The tester's script. There is none in Go, which would have to wait out the old limit.
