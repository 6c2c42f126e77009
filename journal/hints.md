# Hints in place of square roots

## The problem

A signature holds only the y coordinate of its point R. Finding x takes a square root, which is 251
squarings that no batch can share. In 0.3.0 that was 490 of the 2,600 ns that a recovery spent on each
change, and a third to a half of the check on every kind of processor. The squarings alone take 380 ns
with AVX-512, so tuning could not help much.

Anything may be stored beside the log if it only proposes. But x takes 32 bytes, and the log may grow by
about 9 bytes a change.

## What was tried

The sum of several roots determines each of them, given their squares, unless two cancel. A throwaway
prototype for AVX-512 found them one at a time:

| Points for each hint | Bytes a change | ns a point, a core alone |
|---|---|---|
| 1 | 32 | 14 |
| 2 | 16 | 35 |
| 3 | 10.7 | 43 |
| **4** | **8** | **54** |
| No hint | 0 | 440 to 466 |

Four is the fewest that fits the log's size. The prototype summed the x coordinates. That needs an
inversion to get each x², and then one for each root in turn, so four passes that each end in a true
inversion of about 4 µs. It also relied on multiplying limbs by small integers, which only one of our three
vectors can do.

The product sums X = (dy² + 1)x, whose square needs no inversion. It finds all four at once from the
coefficients of the polynomial that has them as roots (`hint_solver.go`). That takes 17 products a point
against the prototype's 16, but two passes, and only operations that every vector has. The first format
(bf39c74) summed x, and was replaced before any release wrote it.

| ns a point on a shared Zen 5 core, median of five (`BenchmarkHints`) | Square roots | Hints |
|---|---|---|
| AVX-512 | 660 | 71 |
| AVX2 | 1,598 | 224 |
| Plain build | 3,817 | 411 |

The roofline with AVX-512 is 17 products at 1.9 ns, or 32 ns, on a core alone. The best run above took 63.
The whole check, with and without hints, is in `signatures.md`.

## False hints

A proposed x is accepted only if it satisfies the curve's equation, and its sign comes from the encoding.
So no hint can change a point. What remains is how much time a false one can cost.

- One zero denominator would spoil the inversion that 2,048 points share. R beside -R makes one, and anyone
  can sign with those. The prototype then took every square root. Looking for zeros costs a conversion for
  each value, so the solver looks only when the shared product is zero, and then only four points lose their hint.
- Points that their hints miss are gathered into full vectors for the square root.
- Trying costs about a seventh of what a hint saves. So once seven eighths of a run of 2,048 have missed,
  the rest of the batch's hints are dropped. With every hint false, the check costs 1.00 to 1.02 times what
  it costs with none (medians). By the same sum, hints that stay just short of that limit should cost about as much as none.

## Not kept

- Checking each hint by one equation among the coefficients, and not each x by the curve's. By count it
  saves 6 products in 68. But then a slip in the algebra could change a verdict, and now it cannot.
- For the path without hints, squaring some points in the integer units while the vector units square
  others. With one scalar square for each one or two vectors, a point took 1.21 and 1.02 times as long at
  best, and 1.7 and 1.4 times on a shared core. This was a throwaway timing loop.

That path did gain from testing for zero and setting signs on whole words, in place of five calls into
assembly for each point, and from the quicker square in `sums.md`. It is now the squarings and little else.
