# Tests that fail by chance

One such test can block a release. A review named three causes: random keys, real timers that race, and a starved machine.

## One seed

`internal/drill/seeded` gives the keys of clusters, of the intruder, of the drills' members and of `site.Enrol`, and the
replay's two hash secrets. A test program draws its seed, prints it, and takes `CADASTRE_TEST_SEED` instead if that is set.

- One stream for a whole program would depend on the order of parallel tests. So each value comes from the seed, a label that names the test, and a count.
- A key derived from its name alone would be the same in two clusters of one test. The count prevents that.
- Outside tests the seed is secret and cannot be given, since a drill's cluster may span machines. `cadastre` does not link the package.

Not seeded: clocks, and so IDs; keys that a test makes for itself; the hashes in a `cadastre` that a test starts; and
`maphash`, which takes no seed, and in the replay's tables only places slots.

The review feared prefixes of keys that are all decimal. With every seeded key forced to begin with eight decimal digits, only one of the four
tests that use such prefixes failed, and it failed with any key: it was older than the refusal of digits that are also a handle.

## Timers

Holding a request until the call returns was the first idea. It is weaker than a timer: the client gives up on a replica after 2 or 3 s by itself, so a
client that waited would pass. So the tests keep their timers, on a simulated clock.

`testenv.Bubble` runs a client under `synctest`, and leaves the server outside. A goroutine that waits at a socket stops the
simulated clock, so a server that is called with no kept connections takes no time. The client reaches its proxies through pipes.

Thirteen tests of the client's timers now take 0.5 s in all. They passed 175 runs of 175 on a busy machine, with 1, 2 and 32 threads.
Two retries are gone: ten tries in the test of two frozen replicas, and the doubling timeout of the helper `failure`.

| The break | What fails |
|---|---|
| A write is late only after 2.95 s | Five tests of stand-ins |
| A read never leaves a replica early | The frozen replica's lookup and draft |
| One stand-in at most, and one status at a time | The tests of a second replica that is cut off or frozen |
| The collector abandons no call | The hanging call's test, at the same 4 s |
| A client takes withheld verdicts for none | The resend's test |
| A retired epoch is refused for another reason | The test of a newer trust file, through `failure` |

The resend's test cannot stop its replicas' clocks. Its 2 s only served to end calls to a liar, and could end one before any lie was told.
Now the first firm answer must settle the change, and the call ends if the client asks again. It no longer bounds a replica's speed.

A browser test failed once with errors of CORS. A stand-in's node stops as its test ends, while tabs still ask for news, and the stand-in
then gave an empty reply with no CORS header. A reload during the cleanup showed that at once. The stand-in now hangs up, as a dead node does.

## The stall meter

`internal/drill/stall` times a tick of 10 ms and four fsyncs a second. The fault drills print its worst waits with each missed
time limit, and a failed test of a site logs them. No verdict reads it, and no record stores it.

## What can still fail on a starved machine

The drills' limits of 2 s are promises, and stay. So do the commands' 15 s in the tests of sites. Two retries also stay: the workers'
`withFault` plays a scene anew if its fault never struck, and a test in `e2e/upkeep` runs an upkeep again when the command says to.
