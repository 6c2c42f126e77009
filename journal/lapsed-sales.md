# A margin in place of counting rounds

## The problem

A leader could admit a sale in its last second, and a round can stall. So an honest sale could be saved late, and 0.14.0 raised the alarm only if three earlier rounds came after the expiry too, or ten at fewer witnesses, or ten refreshes that a running monitor saw. An intruder who logged a lapsed sale on an idle log [raised none](bugs/verdicts-idle-log-hides-a-lapsed-sale.md).

## The design

A leader refuses a sale within two hours of its expiry. That is admission, so no verdict changes. A sale then raises the alarm if more witnesses than may lie had not seen it at its expiry, and no more than may lie had. The three counts and the monitor's sightings are deleted: 143 lines, for 6.

The price is an alarm if an outage of over two hours spans an admitted sale's expiry. It is true: the sale was saved late.

## The plan that was wrong

The plan was to raise the alarm at every sale that an audit lists as `lapsed`, since witnesses keep a checkpoint of each hour and the margin is two. But they keep the *first* of each hour, and only when the log moves. Take a sale on Friday that is not its hour's first change, and lapses on Saturday. Once 3,600 later rounds have thinned Friday, the next checkpoint that a witness retains is Monday's. Every audit in a new directory would have raised an alarm at an honest sale, until a recovery. Sales that leaders of 0.14.0 admitted in their last minutes would have too.

So the alarm goes by how long a witness is shown *not* to have seen the sale. Where thinning hides that, the sale is listed, and a recovery still needs a decision on it. An intruder gains this only if no monitor or audit runs for 3,600 rounds, and at least an hour. `TestThinnedCheckpointsRaiseNoAlarmAtAnHonestSale` has the scene.

A witness that was down across the sale is also shown not to have seen it, and ten of those [raised a false alarm](attack-second-0.15.md). So the alarm now also needs that no more than may lie *can* have seen the sale in time, or that a quorum had not.
