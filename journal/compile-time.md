# Why the tests took so long to compile

## The problem

`make test` took nearly 10 minutes on 2 cores, against an aim of 8, and over half of that was compiling and linking. `go test -debug-actiongraph` gave 318 processor seconds to our own packages, and 42 to the standard library.
Small packages were no quicker than large ones: `memberkeys`, of 187 lines, took 2 s each time.

## The cause

`go tool nm -size` on that package's object showed 12 kB of its own code, and 400 kB of other packages' generic methods, most of them B-trees. Go compiles the methods of an instantiated type in every package that reads that type,
and reading a type reads its fields and the signatures of all its methods, exported or not. So one method with a `*run` among its parameters, on a type that `replay.Result` holds, put the whole engine into 40 importers.

## Options

| Option | Gain |
|---|---|
| `-gcflags=all=-dwarf=false` for the tests | 12% of the compiling. Not taken: the tests would then share nothing with `make build`, which most people run first. |
| Put the trees behind an interface, inside `spans.Map` | Not tried. The visitors of the replay's inner loops would escape to the heap. |
| Cut the six paths that led from exported types to the trees | Our packages took 5.4 times as long as the standard library, from 7.6, though there were 16 more to compile. Taken. |

The machine was busy, so only ratios within one run mean anything. Two new paths appeared within an hour of the first cuts, and brought all of the cost back. So `TestOnlyTheirUsersCompileBTrees` now guards it.

## The second pass, for 0.17.0

`make test` still took 10m8s at 0.16.0, and there were more packages since. Three runs from a cold cache, on 2 cores at high priority, with temporary files in memory:

| Run | Wall time | Processor seconds: compiling | Linking | Tests | Time that the host took from the cores |
|---|---|---|---|---|---|
| Before | 14m53s | 620 | 159 | 542 | 19% |
| After, but with some of the replay's tests running no history (see below) | 8m2s | 420 | 120 | 320 | 4% |
| After | 5m37s | 273 | 92 | 263 | none |

Other work kept the remaining 30 cores full, and the same compiling cost half as much again in the second run as in the third. So the rows overstate the gain, and there is no quiet run of the old Makefile.
Each change by itself, as far as it could be told apart:

| Change | Gain |
|---|---|
| `-dwarf=false` | 10% of compiling (55.6 s to 49.8 for `rules` and all below it; the variants ran side by side, once). The objection above went once the Makefile gave the flag to `build` and `lint` too. |
| No collection in the compiler, in place of `GOGC=400` | 6% of compiling (to 52.2). It is set through `-toolexec`, since `GOGC` would change how the tested programs pace their collector. |
| One thread for each compiler | 6% of compiling (to 52.1) |
| `-ldflags=-w` for the programs that tests build | 5.0 s to 3.4 for each link. `go test` already does so for its own. |
| No collection in the linker | Nothing: 3.3 to 3.6 s, against 3.3 to 3.5. It comes with the compiler's setting. |
| `history` and `findings` have tests either inside or outside | 24 of the 620 s. With both kinds, Go compiles again each package that lies between the two: 17 here. `replay`, `reading` and `rules` still cost 17 s so, since their inner tests need private names. |
| The stored formats' tests link the program once, and check the backups side by side | Two links, and 15 s of waiting |
| One random history for each of the replay's quick tests, from three | With two tests made slow, 99 s to 39, of which some is the machine |
| 20 more tests call `testenv.Slow` | About 75 s of the 542. The largest were `mentions` (19 s, now not even compiled) and the manual's check of its flags (14 s, which built the drill). |
| Four quick packages at once, from two | The tests used 1.5 of the 2 cores, and now 1.9. `client` alone waits 35 s. |
| `GOGC=200` in the recovery's tests | 45 s to 36 for eight of them, in each of three pairs, with up to a third more memory. They had inherited the pace of a real recovery, 50. |

## What failed, and what is left

- With one history, the tests that run a half or a third of the histories ran none. Only one of the six noticed. They now run at least one.
- The longest real waits are the client's and the replica's. Their tests use real sockets, and a bubble's clock stands still while anything waits on one. Only the delivery's frozen replica, of 11 s, moved to `synctest`.
- 79 packages compile the methods of `sync.Map`, and 39 those of `stitch.cache`, since imported types lead to them. That is 7% of our machine code. It was left, since the cure is an interface in each type that has one.
- The client's tests of a hostile reply gave the call half a second, which a starved machine could spend before the reply came. Ending the call on the reply loses the error that the test wants, so a call that ran out of time is now made again with twice as much.
