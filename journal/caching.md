# Lookups through caches and load balancers

**Problem.** A client never goes back to an older checkpoint. So its URL names its newest one, which changed twice a second in 0.7.0 and five times in 0.8.0, and a cache kept nothing for long.
Keying a cache by the query alone made lookups fail. No reply said how long it may be kept, which nginx takes as never and Varnish as two minutes, for heads too.
Behind a load balancer, a lookup failed when the server that was asked for its head was a moment behind, or had skipped that checkpoint.

## The bound

Two clients can share an answer only at one checkpoint. With n lookups at a checkpoint, over N keys of which the kth gets 1/k of the busiest's traffic, about (ln(N·H/n) + 0.42) / H of them are misses, where H is ln N + 0.58.
For 4 million keys, 60% of hits need 170,000 lookups at one checkpoint, and 85% need 9 million. No protocol that caches whole answers does better. What is left to choose is how long clients stay, and that they stay together.

| Option | Verdict |
|---|---|
| The client pins its own head, with `at=` | Clients start at different times, so they pin different heads, and share a tenth as much. The server must also keep any state that is named. |
| Split a proof into a top, which changes each round, and a bottom that is named by its hash | At 2,000 updates a second, a bottom that lasts 30 s is 16 levels down. A lookup would be three requests and up to 16 kB, in place of one and 2 kB. The share of hits would rise, and so would the work. Not built. |
| A flag that makes a server move slowly | Direct readers would pay too, and a cache that someone else puts in front would gain nothing |
| Steps of 35 s, which give 60% at 5,000 lookups a second | A client takes a checkpoint of over 3 s as a sign of a hidden fence or recovery. That check is worth more. |
| **Steps of the server's wall clock, which the client asks for** | Servers behind one cache agree with no talk between them. If two differ, `min` takes the client to the later one, and it stays there. |

A client that has been away has a `min` that nobody shares. It asks without one, and again with it if the answer is older.

## Measured

`go test ./client -run XXX -bench CacheHits -benchtime 1x`, behind nginx 1.22, has 16 clients, two servers, 4 million addresses, and five checkpoints a second.
0.9.0 had 39% of hits at 5,000 a second, 51% at 28,000, and 60, 58 and 61% at 95,000 to 128,000.

**Those figures flattered it.** That benchmark asks for one address of each record. The target of 60% was set for the load of `bench serve`, in which 55% of lookups are of any address in a record, and 9% of a random range or number.
`time-reads.sh cache` sends that load beside 2,000 updates a second, with 4 million records. At 5,000 a second, 0.7.0 has 15% of hits and this design 24.2%: see the [figures](figures.md#last-measured-on-0110).
Only 24.3 to 24.4% of those lookups repeat a query within their step, so nothing is left to gain at this step with these URLs.

Offered 150,000 a second, one load and an nginx on ten cores carried 48,000 and 46,000, and the rest came late or timed out. 39.7 and 39.5% were hits. A third run passed its time limit. Which of the two was the limit was not found.

## Trying for 60%

Only two things can change: how long clients stay at a checkpoint, and how many queries share a URL. Both were built, and run once each behind nginx at 5,000 a second, with every answer checked.

| | Hits | Bytes a lookup: to the client; from the server | The server's MiB |
|---|---|---|---|
| **Steps of 2 s** | 24.1% | 1,968; 1,466 | 1,784 |
| One answer for all of a /24 or /48 (4f517222, reverted) | 36.8% | 3,463; 2,084 | 1,741 |
| Steps of a minute (2f845449, reverted) | 44.0% | 1,980; 1,050 | 2,911 |
| Both | 62.6% | 3,429; 1,151 | 2,934 |

Only both together pass 60%. But a reader would then see a change, a fence or a recovery up to a minute late, where it is now seconds. The server also keeps a minute of replaced packs.

The wider answer alone would reach the same 62% at 150,000 a second, by arithmetic, since a step then has as many lookups. It lost because it raises the share of hits and not what they are for: the server sends more bytes at either rate,
and clients three quarters more. They would pay that behind any proxy, be it a cache or not, and would have to cut each proof down to make a receipt.

Still wider answers were only counted, in the log of 100,000 such lookups. With steps of 2 s, a /20 or /40 gives 43%, and a /16 or /32 gives 70%. A /16 there has about 10,000 records, which is 2 MB an answer.

So the target is missed. A follower beside the cache takes every lookup off the replicas, and is the better remedy.

nginx also closes a connection after 1,000 requests, which failed the rest of a pipelined burst. Those are now sent again on a new connection.

## The Go client's steps, at release 0.14.0

The Go client asks for steps of 2 s once a reply has shown a proxy (`Server` or `Via`), and otherwise for 250 ms while it makes over 1,000 calls a second.
It may see others' changes that much later. Its own writes and `Refresh` move it at once.
