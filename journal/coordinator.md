# What is left on the coordinator

## A question for many machines

On one machine of 32 cores, twelve workers of two cores recover 60 million changes in 7.3 to 7.6 s, ten times as fast as two cores. All cores are busy but for 1.7 s, and the coordinator takes 11 s of about 200 s of processor time.
So that machine cannot show what binds when 256 cores feed a coordinator of 8 through a real network.

**With 600 million changes on 32 workers of 8 cores, which of the coordinator's steps take the 19 to 22 s, and can they fit in 14?** The candidates are its intake, the holdings, the effects that every shard follows, the final records, their hashing, and the delivery.
Fewer machines would not answer that, since the scan would hide the coordinator. So it takes 32 workers, a coordinator, and a small machine for the mirrors.
