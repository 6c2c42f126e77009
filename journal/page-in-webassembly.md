# The page's client is the Go client, as WebAssembly

## The problem

A member needed a Unix shell. A page must check the same proofs, keep the same memory (P2), and settle the same doubts as the
commands, and a second client in JavaScript would have every one of their bugs again. But no public package built for `js/wasm`,
no node answered another origin, and the client kept all that it knows in files, under `flock`.

The limit was a first proven answer within 5 s at 15 Mbit/s, which is 9.4 MB if nothing else takes time.

## Where the client remembers

| Option | For | Against |
|---|---|---|
| A storage interface in `client`, with a second implementation | Needs no file system | The head, the pending changes, the searches, the forks and the watch's overflow each use files in their own way. Five paths would be written twice, and the browser's would be the less tested. |
| `localStorage` under Go's `os` | Synchronous and short | Tabs in different processes see each other's writes late, which is just the rollback that P2 forbids. Workers lack it. |
| The origin's private file system | A real one | Renaming is not in its standard, and `durable` rests on renaming. |
| **IndexedDB under Go's `os`** | Transactions, the same data in every tab, and a strict mode that says when a write is safe | About 200 lines of script |

Only the last was built. Go's `syscall` calls a global `fs`, and `page/storage.js` is one. So `headfile`, `Pending` and `watch` run unchanged,
with their native tests. A file's number is random, so that `os.SameFile` tells a replaced head in any tab.
`flock` had three callers. They now share `durable.Lock`, which in a browser takes a Web Lock, and the browser frees that when a tab dies.

The client runs in a worker. That keeps a long read from freezing the page, and had a gain that we did not foresee: the document needs
`connect-src 'self'` only, and so its policy and its digest are the same for every registry. The worker's policy allows all HTTPS, since a recovery may move every node.

Windows is not the same step. The verifiers build there. The client builds too, but cannot lock or sync a directory, or rename over the head that it holds open, so it refuses.

## The transport

`fasthttp` needs sockets, so the browser's build has its own `exchangeOnce`, on `net/http`'s use of `fetch`. Three things differ, which reading Go's source showed:

- It heeds a context only until the header has come, so a replica that began a reply and never ended it would hold a call for ever.
- A stream that is cancelled ends with `io.EOF`, as if it were whole.
- A failed `fetch` does not say whether anything was sent, so each failed write counts as in doubt.

One difference remains. A browser may send a request again by itself if a reused connection closes before any reply. If the first was saved
and the second is turned away as busy, the client sees only the refusal. A script can neither see nor prevent that.

## Other origins

Sending `Access-Control-Allow-Origin` only to requests with an `Origin` would cost other clients nothing, but a cache would hand their replies to
browsers, or need `Vary` and keep each answer twice. So every reply has it: 32 bytes, and no allocation. `BenchmarkLookup` took 6.1, 7.3 and 7.5 µs without it, and 7.2, 6.2 and 6.7 with it, in turn.
The list of exposed headers is sent only with one of them. The client names no content type, so it needs no preflight.
Witnesses needed it too, which the plan had missed: they give a history its dates, and tell of a fence that the replicas hide.

## The build

The plan was an ignored folder that `cadastre` embeds. But then a plain `go build` after a `git pull` would embed the last `make`'s page, with older checks.
`go build -overlay` adds the two built files for that build alone. Two builds from empty caches in different folders gave the same bytes.

## The first answer

`BenchmarkFirstAnswer`, at 15 Mbit/s with 40 witnesses, in seconds, each the mean of three:

| Round trip | 30 ms | 150 ms | 300 ms |
|---|---|---|---|
| At first | 4.23 | 5.59 | 7.24 |
| With a preload of the program | 4.04 | 4.34 | 5.16 |
| A reload, with everything cached | 0.79 | 1.95 | 3.69 |

The guess was that size would decide. The program has 24 MB, and 6.0 MB in gzip, which take 3.2 s. But the first table row grew by eleven round trips: over HTTP/1.1,
the program waited behind forty small modules for one of six connections. One line of HTML starts it first, and the rest then loads beside it.
A reload still asks after each file. Names with digests would mend that, and HTTP/2 at a proxy should.

**Those figures were too low.** The benchmark added the replica's slow address to the trust file, but the client went on using the quick one in the record. With every node behind the line, a first lookup takes three more round trips: to connect, for the answer, and for its checkpoint.

A list of the requests at 300 ms showed one thing to gain. Five connections bring five files a round trip, and the worker's scripts came last of 55, 0.6 s after the program. A lookup now waits for no other screen's files, and those are asked for last, so all that it needs arrives before the program does. A lower priority for all the modules, by itself, gained only 0.2 s.

| In turn, under a load of 70 to 90 on 32 cores | 30 ms | 150 ms | 300 ms |
|---|---|---|---|
| Before | 4.62, 4.42, 4.61 | 5.45, 5.27, 5.17 | 6.89, 6.33, 6.40 |
| After | 4.85, 4.47, 4.55 | 5.44, 5.15, 5.28 | 6.30, 6.01, 6.28 |

So it gains 0.1 to 0.6 s on the longest line, and nothing on the others. **The 5 s are missed at 150 and 300 ms.** At 300, six round trips and the bytes alone take 5.1 s.

Two round trips could still go. The script could connect to the replicas while the program loads, but would have to read the trust file itself. The checkpoint could be asked for beside the answer, but in a busy registry would seldom be the one that the answer names.

What else would make it smaller, none of which was taken:

| Option | Gain | Why not |
|---|---|---|
| `zstd -19`, in place of gzip | 4.4 MB, so 0.8 s | It needs `Content-Encoding`, which a static host does not send. A script can undo gzip anywhere. |
| No `net/http`, and so no TLS, which a browser never uses | About a fifth of the code, by its symbols | `http.Client` always refers to the default transport, and the watch's readers all take one. |
| A small program for lookups, and the rest later | Not measured | Two clients in one tab |

A test holds the program to 6.5 MB, since one careless import costs a second.

## What has changed

The page reads 360,820 entries in 4.5 to 5.8 s over loopback, against 0.8 s for the command. That is still over three times what 15 Mbit/s brings.
From a base the same list took 0.5 to 1.2 s.

- A confirmation is a watch's position. If a base is later than that, the watch starts from the base and drops what was confirmed, so a year's absence costs no more than a first visit.
- A recovery that gave entries up ends every confirmation. The position might rest on a sale that never happened, lack those numbers, and still call its lists complete.
- If a base was promised and the mirrors withhold it, the command goes on with the whole log. The page stops, and says what that would cost.
- At first any gap in the base made the list "not proven complete". In a real registry that was every imported holder, because only the replicas list imported assignments.
  Those can alter a mark, and hide no entry, so the page now says just that. A warning that every member always sees would teach them to pass over the true one.

## What a test by use found

The page was used on an imported AFRINIC file, through a theft and a recovery. Each of these was seen before it was fixed.

| What the page did | Why | Now |
|---|---|---|
| Called a saved change refused | Chromium sends a POST again if a reused connection breaks, and the second copy met a busy replica | In a browser, a request that is turned away unread leaves its change in doubt |
| Showed a thief's undone receipt in green | It checked files offline, as the command does, and a fresh browser knows of no recovery | It asks for the newest epoch, and for the proven verdict |
| Said "Saved" of an old route that had since been removed | Only a change in doubt was checked for later writes | So is any whose receipt is older than its submission |
| Listed no changes while the replicas were stopped | It began with a lookup of the holder | An id is enough |
| Ran out of memory on 45 MB of empty JSON objects | Only bytes were limited | Values are too |

To doubt every refusal in a browser would have been simpler than the first fix, but each mistyped form would then have left a notice to settle.
A replica that judges a change has first looked for its receipt.

Messages that name commands are reworded by one table, with a test that each original still exists. Splitting each at its source, as `precheck.Stop` does,
would not reach the refusals of a leader of an older release.

## A round trip less, in 0.20.0

0.18.0 seemed slower than 0.17.0 at 300 ms, with 5.7 s against 5.2. But the 5.2 came from the benchmark that left the replica off the line. These are both on today's, in turn, under a load of 120:

| 0.17.0 | 0.19.0 | With the connections made ahead |
|---|---|---|
| 6.56, 6.95 | 6.19, 6.10 | 6.09, 5.81 |

The worker now asks the replicas that the trust file names last for `/healthz`, while the program loads. It reads only those lines, and uses no reply. The first version followed redirects, which `TestAFalseProofIsNeverShown` caught.

The goal of 4 s is out of reach: the program's bytes take 3.5 s, and five round trips 1.5. The best level of gzip saved 0.4%, and a build without inlining was larger, so neither was kept. No package has over a twentieth of the bytes.
