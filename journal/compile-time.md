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
