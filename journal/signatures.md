# Checking 600 million signatures

## The problem

Recovery checks every signature. 600 million changes in 120 s on 32 cores leave 6.4 µs of core time
for each, and the checks may have about 3.5 of them. `crypto/ed25519.Verify` takes twenty times that.

The sections up to "The second round" describe the code at 67fed57, and that one describes 0.3.0.
"The third round" describes today's, with `hints.md` and `sums.md`, but for the search and the pages, which `shapes.md` has.

## What was tried

`go test -run - -bench 'Shape|Rival' -cpu 32 ./internal/batch`, with and without `GOEXPERIMENT=simd`.
A batch is 56,000 signatures by keys drawn from 45,000 (Zipf, exponent 1.01). Figures are µs of core
time for a signature: the median of three runs, and the range. The one-core column is a single run.

- **Zen 5**: 32 virtual cores with AVX-512, shared with other work, so processor time is given (6d95722).
  Wall time ran higher: 3.8 to 4.6 for the last row under light outside load, and 6.1 under heavy.
- **Zen 3**: 32 virtual cores without AVX-512, otherwise idle; wall time (879e3b3).

| Way | Zen 5, one core | Zen 5, all busy | Zen 3, all busy |
|---|---|---|---|
| `crypto/ed25519.Verify` | 49 | 68 (66-70) | 108 (106-108) |
| `sig.Verify` (curve25519-voi) | 31 | 44 (43-45) | 62 (62-66) |
| A table for each key, at its best: one key | 19 | 27 (25-27) | 39 (37-41) |
| voi's batch verifier, 4,096 a batch | 12 | 17 (17-18) | 27 (27-29) |
| Each key's terms summed, on voi's multiscalar routine | 7.5 | 12 (11-13) | 15 (15-15) |
| **Default build**: our own sum on CIRCL's field | 4.7 | 6.9 (6.9-7.0) | 10.1 (10.1-10.3) |
| Square roots and SHA-512 in eight lanes | 3.1 | 4.3 (4.2-4.4) | |
| **`GOEXPERIMENT=simd`**: the sum in eight lanes too | 2.3 | 3.3 (3.2-3.5) | 10.1 (falls back) |

The first five are in `internal/batch/rivals_test.go`. The seventh is the last with `fewestForVector`
set out of reach. Only the last fits the budget: the default build spends 130 s on signatures alone.

Batch size matters little. On Zen 3, batches of 4,000, 14,000, 56,000 and 224,000 cost 15.4, 12.1, 10.1
and 9.2 µs, and each signature in a batch holds about 500 bytes.

## Field arithmetic

Nanoseconds on one Zen 5 core, with eight independent chains taken in turn. The forms in plain Go and
the losing vector forms below were throwaway timing loops, and were not kept.

| Form | Square | Multiply |
|---|---|---|
| `filippo.io/edwards25519/field` (the verifier of 3c782d7) | 11.3 | 14.6 |
| Five limbs in plain Go | 11.6 | 15.9 |
| Four limbs in plain Go | 8.0 | 11.0 |
| CIRCL's `fp25519`; 12.6 and 14.7 with a single chain | 8.5 | 10.1 |

CIRCL ties with the best that we could write, and is someone else's to keep right.

`simd/archsimd` has no IFMA and no 512-bit widening multiplication. Six limbs of floats, each product
split exactly by two fused multiply-adds, square eight values in 26 ns and multiply them in 47 with all
cores busy. Ten integer limbs took 39 and 49.

Wrong guesses:

- We expected 10 ns for that square on an idle core, and the first version (55fc88c) took 38. The
  compiler uses 15 of the 32 registers and spills to an unaligned stack, and one chain waits on itself.
  Storing each column early, working on the heap and taking four vectors in turn gave 14 at best.
- Loading an operand twice, to save copying a register, raised a product from 47 ns to 71.
- A product written as a loop (a291ef9) is shorter, but made the whole check 6% to 18% slower.
- Windows of 11 bits for the keys need a quarter fewer additions than windows of 8, and were no faster
  (4.3 and 4.5 µs against 4.1 and 4.4): eight lanes' buckets no longer fit the core's cache.

## Bad signatures and short-lived keys

At 0.3% bad, every batch fails, and halving it down to each error would sum every key again at each
level. Instead the signatures are sorted by key and summed in groups that expect 0.4 errors each, with
11-bit weights. A second sum, weighted by position, points straight at a lone error. Decoded points and
hashes are reused. The search may be careless because it decides nothing: `sig.Verify` confirms each
culprit, and the rest are accepted only when the first sum, less the culprits' terms, comes to nothing.
Groups that expect 0.3, 0.5 and 0.8 errors cost 9.1, 9.4 and 9.5 µs of wall time, so the size is not delicate.

| Shape | Vector, Zen 5 | Ratio | Default, Zen 3 | Ratio |
|---|---|---|---|---|
| Standard | 3.3 | | 10.1 | |
| One key | 2.6 | 0.8 | 8.6 | 0.8 |
| Keys used one to three times | 4.7 | 1.4 | 14.3 | 1.4 |
| One bad in a batch | 4.7 | 1.4 | 13.2 | 1.3 |
| 0.3% bad, spread thinly | 6.8 | 2.1 | 17.9 | 1.8 |
| 0.3% bad, bunched within every batch | 6.8 | 2.1 | 16.9 | 1.7 |
| 0.3% bad, one key | 4.2 | 1.3 | 11.2 | 1.1 |
| 0.3% bad and short-lived keys together | 10.5 | 3.2 | 28.1 | 2.8 |
| All bad | 54 | 16 | 86 | 8.5 |

These ratios are for the checks alone; the rest of recovery dilutes them. The goal of 1.5 is missed for
bad signatures. What limits it is the keys that sign once or twice in a batch: each needs a 253-bit
multiple in a small sum, which costs twice what it does in a large one, and again if its group fails.

## A departure: the vector path gives more than hints

The plan was that vector code would supply only square roots, which a library then checks. It does,
but it also hashes and adds, which saves a further 1 µs of 4.3, and no library repeats that work. What
guards it instead:

- It can refuse nothing. Every refusal comes from `sig.Verify`.
- To accept a bad signature, a fault must land a sum with secret weights exactly on the identity. CIRCL
  checks that each sum lies on the curve with Z not zero, which rules out the all-zero result.
- Tests compare products with `math/big` at the limbs' bounds, sums with `filippo.io/edwards25519`,
  hashes with `crypto/sha512`, and verdicts with voi and ed25519consensus. Dropping the check of s, the
  small-order rule, the cofactor or the random weights each makes a test fail.

## The second round

A profile of a real recovery (60 million changes, 67fed57) gave the long sums 17% of the processor time,
decoding 14% and SHA-256 12%, which nobody had counted with the signatures.

The Zen 5 machine was shared throughout, and one binary varied by a third between runs. So variants were
linked into one program that ran them in turn on each of four cores, and "paired" below is the median
ratio of their times for the whole check. Where it was repeated on 32 cores, both are given.

| µs of core time a signature, 32 cores, median and range of three | 67fed57 | b5d6828 |
|---|---|---|
| AVX-512 | 3.26 (3.13-3.39) | 2.46 (2.41-2.54) |
| AVX2 only (`GODEBUG=cpu.avx512f=off`) | as the plain build | 4.31 (4.07-4.46) |
| Plain build | 6.50 (6.26-6.58) | 7.45 (6.24-7.48) |
| In one run: voi's batch verifier, and ours | | 18.9 (17.6-19.9), 2.57 (2.46-2.71) |

A recovery of 20 million changes on 32 cores took 114, 114 and 128 s of processor time with the old sums
and hashes, and 87, 91 and 102 s with the new, all else being the same.

### Products: floats estimate, integers decide

Splitting each product exactly takes four operations and limits limbs to 43 bits. But AVX-512 has the
low half of a 64-bit product, and with that the floats need only be roughly right. Five limbs of 51 bits
then take three operations for each of 25 products, where six took four for each of 36.

| ns for eight values, one core, best of six | Square | Multiply |
|---|---|---|
| Six limbs of floats | 14.5 | 25.9 |
| Five limbs, as first written (best of two; the compiler spilled) | 16.3 | 25.3 |
| Five limbs, the estimates stored before the integers are loaded | 12.7 | 17.9 |
| The same, all estimates for four vectors before any integers | 13.3 | 19.6 |

We believe that Intel's processors take longer over that multiplication than AMD's. None
was at hand, and there the old form may be as fast.

Constants kept in globals are aligned to only 32 bytes, so half of all builds load each from two cache
lines: 4% to 6%, paired. They are now on the heap. The old code had the same fault, and one program that
it was linked into ran it at 4.3 µs, so paired figures against it are not given.

### Sums: which lane takes what

The old sum gave each lane its own window, so 8-bit windows filled the cache and a 127-bit weight took 16
additions.

| Way | Paired |
|---|---|
| **Eight terms abreast in one 12-bit window**: 11 additions; lanes that want one bucket take turns | 1 |
| The same with windows of 10, 11 and 13 bits | 1.02, 1.04, 1.01; on 32 cores 1.05, 1.05, 1.02 |
| Two or three windows for each reading of the points | 1.02 to 1.04 |
| Terms sorted by digit and added to one running sum, with no buckets (its tag, `sorted-sum`, is lost) | 1.21; 1.15 |
| No reading ahead; one step's points at a time; 8 steps'; 128 steps' (32 is kept) | 1.26, 1.20, 1.06, 1.01 |
| Decoding 16 or 64 points together (32 is kept) | 1.05, 1.03 |
| Direct calls in place of generic ones | 1.01 |

We expected the sorted sum to win, as it needs the fewest products and no transposing. A read from memory
takes 200 ns on this machine and Go has no prefetch instruction, so fetching its points took longer than
multiplying them, even on huge pages. We also expected the processor to stream points read in order. It
did not keep up, until they were touched in a tight loop.

Batches of 14,000, 56,000 and 112,000 cost 2.5, 1.6 and 1.5 µs (one run each, four cores).

### Three vectors

Decoding is generic over a vector of eight field elements, and so is the long sum. The old floats became
the AVX2 vector, so that path is no second copy.

The plain build at first shared the sum too (6b099ac). That made it 17% slower, paired, and 8% once it
added to its buckets in place, as the first table shows. Many will build without the experiment, so it
has its own sum again. Further steps, paired against 67fed57:

| Plain build | Paired |
|---|---|
| Its own sum, in which a bucket's first term is nearly free, with reading ahead | 1.04 |
| Squares in Go, as CIRCL's need a call each | 1.00 |
| **No reading ahead** | 0.97, 0.99 |
| Windows of 13 bits; digits found first; a call for each square | 0.97, 0.98, 1.01 |

So it is no slower, and hardly faster. On an idle Zen 3 machine, with all 32 cores, medians of three:

| µs a signature | 67fed57 | 03d8ceb |
|---|---|---|
| Plain build | 8.77 (8.44-8.98) | 8.51 (8.27-8.72); 8.69 with CIRCL's squares |
| Plain build, 0.3% bad | 15.5 | 15.1 |
| `GOEXPERIMENT=simd` (AVX2) | 8.60 (8.59-8.77) | 6.13 (6.02-6.18) |
| The same, 0.3% bad | 14.9 | 13.8 |
| voi's batch verifier, in the same runs | 23.4 | 22.9 |

There four lanes gain most in decoding, and lose on short sums, which now go to the portable code:

| Fewest terms for the AVX2 sum | 20 | 150 | 500 | **3,000** | 20,000 | Never |
|---|---|---|---|---|---|---|
| Batches of 512 | 13.2 | 13.4 | 13.0 | 10.6 | | |
| Batches of 4,000 | 9.4 | 9.5 | 9.7 | 9.1 | 9.3 | 9.3 |
| Batches of 56,000 | 6.1 | | | 6.0 | 6.2 | 6.5 |
| 0.3% bad | 13.8 | 12.9 | 12.3 | 12.5 | | |

CIRCL no longer squares each root: its part in decoding cost 0.16 µs a change. A wrong
root is a point off the curve, and then so is the sum, which CIRCL still checks.

### Hashes

| ns for one SHA-256, one core | 65 bytes | 200 bytes |
|---|---|---|
| `crypto/sha256` | 140 | 220 |
| Sixteen abreast, as first written | 76 | 126 |
| **The same, tuned** | 47 to 53 | 84 to 90 |
| Two in turn on the SHA instructions, the schedule in memory (best of six) | 137 | 187 |
| **The same, the schedule in registers** | 75 | 138 |

The tuning took shift counts out of the loop, and made the words signed: the compiler fuses logical
operations only on signed vectors. These hashes are not checked again by a library, and a wrong digest
would refuse a good signature. Tests compare both forms with `crypto/sha256` at every length up to 511.

### The slow shapes

| µs a signature, four cores, median of three | 67fed57 | 959a840 |
|---|---|---|
| Standard | 3.0 | 2.1 |
| One key | 2.3 | 1.4 |
| Keys used one to three times | 4.3 | 2.7 |
| One bad in a batch | 4.3 | 3.0 |
| 0.3% bad, thinly; bunched | 5.9; 6.0 | 4.6; 4.2 |
| 0.3% bad and short-lived keys | 8.3 | 6.8 |
| All bad | 44 | 46 |

The search gained less than the first sum, so its ratio is now 2.2. Groups that expect 0.7 and 1.0 errors
cost 1.03 and 1.06, paired. In a recovery shaped with `short-lived-keys`, the checks cost only about
0.1 µs a change more than in the standard one; the rest of its delay is in applying the key changes in order.

## The third round

Of 0.3.0's 2,600 ns a change, decoding took 490, the sums 632, and SHA-512 and scalars 155. `hints.md`
covers decoding and `sums.md` the sum over the points. This section covers the rest, and the whole.

The Zen 5 machine had a load of 50 to 100 on 32 cores throughout. Figures are ns of processor time a
signature on one thread. `BenchmarkShape` at 0.3.0 and `BenchmarkSpan` at 30b2fbb ran in turn, three times.
The AVX2 figures are from before its SHA-512.

| Median | AVX-512 | AVX2 | Plain build |
|---|---|---|---|
| 0.3.0 | 2,341 | 3,951 | 6,247 |
| **With hints** | 613 | 1,671 | 2,115 |
| Without | 1,243 | 2,850 | 4,992 |
| 0.3% bad: 0.3.0; now | 5,039; 2,367 | 10,146; 4,922 | 11,376; 7,071 |
| Keys used one to three times: 0.3.0; now | 2,905; 1,918 | 5,648; 3,438 | 8,635; 5,472 |

Each lever was then switched off by itself in one program (ed614cb), and the variants ran in turn seven
times. A span is 16 batches of 56,000, by 20,000 keys. The best run is near a core alone.

| Best, median | AVX-512 | AVX2 | Plain build |
|---|---|---|---|
| **All levers** | 349, 542 | 796, 1,087 | 1,475, 1,677 |
| No hints | 941, 1,238 | 1,958, 2,256 | 3,535, 4,287 |
| Every hint false | 1,117, 1,242 | 1,986, 2,276 | 3,627, 4,362 |
| Each batch summed by itself | 517, 742 | 1,287, 1,435 | 1,917, 2,616 |
| No loops that only read keys ahead | 375, 540 | 895, 1,101 | 1,419, 2,074 |
| **0.3% bad** | 1,589, 1,747 | 3,315, 3,633 | 4,730, 6,824 |
| The same, with the search's sums taken one at a time | 2,343, 2,964 | 4,216, 5,114 | the same code |

### One sum for a span

A chunk has about 8,000 keys for 57,000 signatures, and a segment 34,000 for 910,000. The long sum is also
cheaper the longer it is. But a span's sum that fails must lead to a few signatures among 910,000.

| What a span keeps | Memory for each worker | A failure costs |
|---|---|---|
| Every signature (counted, not built) | 120 MB | a search |
| Nothing (counted, not built) | none | the whole span again |
| A finished sum of points for each chunk, and its keys' scalars (ebbb2b6) | 12 MB | one chunk again |
| **A copy of the running sum's bins after each chunk, and its keys' scalars** | 40 MB | one chunk again |

Finishing a sum for each chunk cost about 50 ns a signature (`sums.md`), and the copies cost about 4. On a
failure, halving over those copies names the chunk, and the caller queues it again. A whole verifier holds 71 MiB.

That would double the work on a log with errors in every chunk. So a failure makes the verifier search the next
batches before it sums them, until they come clean, and its first batch is never deferred. A search that goes first
also saves the first sum, which could only have failed.

### Keys

We expected a dictionary's word numbers to beat hashing each key. They did not matter (ebbb2b6): finding keys and
their accumulators took 29% of the check, nearly all of it in cache misses, one after another. Now each step
takes a page of 2,048 signatures in a tight loop, so that the misses overlap, and the same work takes 15%. The
hash itself is about 1%, and needs no care when the dictionary changes. The extra loops that only read ahead
gain little, as the table shows. Each verifier now keeps its own decoded keys, and the shared cache is gone.

### SHA-512 and scalars

| ns on a shared core, median of three | Before | After |
|---|---|---|
| SHA-512 with AVX2: the library's, and four lanes | 341 | 219 |
| Weighing s and h: a loop over the words, and straight lines in two halves | 60 | 51 |
| Reducing a key's sum: the library's Montgomery form, and folding | 302 | 143 |

With AVX-512 the rounds are now written out and messages are transposed in registers. That is 46 ns at best,
and was not timed against the old form. Four lanes at first gained nothing, for the reason below.

### SSE instructions among vectors

On Zen 3, loading field elements took 8.5% of a profile of a whole recovery. The compiler makes the count
of an unsigned right shift with an SSE instruction, even for a constant, and copies arrays with others. We
believe that each switch between those and AVX costs about 100 cycles there: that fits the count of them.
Zen 5 does not show it in the field's code. Counts now come from memory, and `beforeCopying` precedes copies
in loops.

One such count stayed in `multihash.climb`, and a profile on a Xeon of model 207 found it: a node of the log's tree took 261 ns, and
55 without it. Cold recoveries of 20 million changes on 8 cores then took 7.22, 6.64 and 6.59 s, in turn with 8.39, 7.20 and 7.33. Zen 5 shows nothing.
The `movups` that zero the stack in the same function stayed, so an SSE instruction that only reads a register costs nothing.

Of the 38 functions in the program that use wide registers, two others write one with SSE, and both run once.
`TestNoSSEInstructionWritesARegisterAmongWideVectors` reads the compiler's listing, and so needs no Intel core. It cannot see a
plain function that is called while the upper bits are in use, for which there is `beforeCopying`.

### The search

Its sums of a few keys are mostly doublings, which one point cannot spread over lanes. Now eight groups take a
lane each (`SumEach`), so the search goes level by level and not group by group. A group that fails is summed
again, so groups of rare keys are cut shorter.

| Paired, at 0.3% bad | Against the choice |
|---|---|
| Groups not cut by their keys | 1.16 |
| Groups that expect 0.7 errors, not 0.4 | 1.01 |
| Probes of 3 bits, not 7 | 0.97, but errors made to cancel pass 18 times as often |
| The groups' points also summed side by side | 1.05 |

A recovery of 12 million changes with 0.3% bad took 45 s of processor time, and 80 s with 0.3.0 (one run each).
The check still takes three to five times as long as on a clean log. Each key in a batch needs about 60
additions in a short sum, and we know no way around that.

### The single check stays on curve25519-voi

`sig.Verify` on `filippo.io/edwards25519` (51d3528) is 20 lines, on a library that is better kept. With 0.3% bad
the difference was lost in the noise. But every refusal goes through `sig.Verify`, and whoever holds the log key
can log as many bad signatures as they like. A batch of those took 77 µs each, against 48.

### Roofline

| ns a signature, AVX-512, a core alone | Floor | Now |
|---|---|---|
| Decoding with hints | 32 | 45 |
| SHA-512 | 20 | 30 |
| Weighing s and h | 12 | 30 |
| Queueing, and finding keys and their accumulators | 10 | 70 |
| Σ zR and the keys' terms (`sums.md`) | 54 | 175 |
| **Total** | **128** | **349** |

Only the total was timed. The split comes from profiles, and the floors from counts of operations.

## Not built

- Weighing s and h in vectors. By count it would save about 2% of a recovery, with AVX-512 only, for a second copy of the code.
- Affine buckets that share one inversion. They save one multiplication in seven, but have exceptional cases.
- Tables of multiples for busy keys, for the search. Rare keys are most of its cost.
- A cached 2^128 multiple of each key. It halves the windows but doubles the terms, so it saves no additions.
- Weights shorter than 127 bits. They would be faster, but would weaken the check below the scheme itself.

## Batches at release 0.14.0

Recovery and replicas check many signatures in one sum, with the same verdicts. Each signature has a secret
random weight with at least 128 bits of entropy. The weights of a long sum are related, and bad signatures
pass any one sum at most once in 2^127 times; `internal/batch/curve/mixing.go` has the proof. A signature is
refused only after it has been checked by itself.

A build made with `GOEXPERIMENT=simd` chooses AVX-512 or AVX2 when it starts.
