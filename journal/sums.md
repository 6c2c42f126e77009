# The sum over the signatures' points

With hints in place of square roots, Σ zR was the largest cost of a recovery: 360 to 480 ns for each
signature, about 40% of the job. A 127-bit weight took 11 additions of 7 products each, and more than
half of the time went on transposing, recoding, fetching stored terms and weighing buckets.

Now a point costs four additions, and is not stored. The code is `curve.RandomSum`, and the proof is the
comment in `internal/batch/curve/mixing.go`.

## Figures

Each version was linked into one program, and they ran in turn 11 times on one thread of a Zen 5 machine.
The machine was heavily loaded (a load of 100 on 32 cores), so the best run is near a core alone and the
median is a shared core. Figures are ns of processor time a term, best and median.

| A span of 909,312 terms | AVX-512 | AVX2 | Plain build |
|---|---|---|---|
| 0.3.0, in chunks of 57,344 | 449, 622 | 954, 1,307 | 1,449, 1,732 |
| Distinct random routes, five rounds (181cb90) | 287, 454 | 645, 800 | 773, 1,287 |
| Lines of a grid, four rounds (fd8e323) | 136, 183 | 347, 448 | 567, 715 |
| Products found row by row (88edc07) | 113, 156 | no change | no change |
| **Cells shuffled in advance, weights found in lanes** (e309ebe) | **98, 133** | **358, 424** | **524, 742** |

| Other sums, at e309ebe | AVX-512 | AVX2 | Plain build |
|---|---|---|---|
| One chunk of 57,344 by itself, in five rounds | 146, 187 | 384, 555 | 627, 983 |
| 34,000 keys' terms of 253 bits | 720, 1,012 | 1,869, 2,331 | 2,365, 3,793 |
| The same in 0.3.0 | 861, 1,020 | 2,013, 2,572 | 2,429, 3,432 |

The same code varied by a fifth between its copies, so smaller differences mean nothing here. The gains
of small steps, below, are medians of paired ratios over hundreds of short runs in turn.

## The idea: few errors cannot cancel

Independent weights spend 127 bits on each term because two errors might cancel. If the structure of the
sum makes it impossible for few errors to cancel, then many must, all at once, and each brings its own bad
luck. So the points are first added into bins, like a sparse parity check, and only the bins get independent
128-bit multipliers. Each weight is a signed sum of those, so it has at least 128 bits of entropy by
itself. The weights are not independent of each other. The bound of 2^-127 rests on the proof.

| Way, for a span | Errors needed | Additions a term | Bins or buckets |
|---|---|---|---|
| Independent weights, in windows | 2 | 11 | 2,048 at a time |
| Sparse weights, with entropy from the choice of buckets (counted, not built) | 2 | 8 or 9 | 98,000 or 38,000 |
| Random routes, no two the same (181cb90) | 4 | 5, 6 or 7 | 33,000, 9,000 or 3,600 |
| **Lines of a grid, with the slopes 0 to 3** | 10 | 4 | 8,224 |
| The same with three slopes (counted, not built) | 6 | 3 | about 100,000 |

Three rounds fail because a hexagon always has its corners in pairs along three directions. With four,
the slopes matter: those of a regular octagon let eight cells pair off. A search over arrangements, which is
now a test, shows that the slopes 0 to 3 need at least ten. We hoped that other slopes would need twelve,
which would allow a side of 97, but the two other sets that we tried also had an arrangement of ten.

A vector of eight points takes one cell, so bins are whole vectors and nothing is transposed. The trials did
that with a shared weight, and doubled the scalars' length. Turning the vector keeps its lanes apart instead.
A plain rotation would not do, since it leaves eight equal errors as they were. One that negates what wraps
around changes every vector but zero, and on AVX-512 it costs one permutation a limb.

Wrong guesses:

- The cost model of 181cb90 chose five rounds, whose 5 MB of bins missed the cache. In one run, five, six
  and seven rounds took 474, 288 and 261 ns. Its table of routes taken cost a further 25 ns in misses.
- We expected the grid's 1.3 MB to need reading ahead. Touching all four rows first, the next row, or the
  multipliers gave 0.99 to 1.02, even with 256 KB of other traffic for every 1,024 points.
- We counted 5 ns for adding up a weight in scalar code. It was 12 to 17, a seventh of the sum. In lanes it is
  about 6 on a shared core. Picking a free cell in each draw cost 14, and a shuffle in advance about 3.

## Products

The compiler orders vector instructions by their place in the source, so an inlined helper's instructions
move ahead of its caller's or behind them, and `archsimd.Load…` calls come last. Written out in rows, with
constants as vector fields, a product has five independent chains and no spills.

| AVX-512 | Paired |
|---|---|
| A product by columns, with helpers (0.3.0): 17.7 ns alone | 1 |
| The same, tightening each limb as it is finished, which spilled | 1.16 |
| **By rows**: 14.9 ns | 0.77 to 0.85 |
| **A square by rows**: 11.0 ns, against 13.7; 0.99 while it spilled | 0.78 |
| A whole addition, with products by rows | 0.81 |
| **The same, ordered so that a step seldom waits for the last** | 0.77 |
| The same with all estimates of a stage before any integers | 0.78 |
| With butterflies fused into the products' last steps | 0.71 to 0.75 |
| That, with shared factors converted and multiplied by 19 once | 0.83 to 0.86 |
| Its seven products and nothing else | 0.59 to 0.65 |

Fusing would save about 5 ns a signature and needs three copies of the product, so it was left out. On AVX2,
two or three columns side by side gave 0.91 to 1.07, in ten forms, and the old product stays. Turning an AVX2
vector in one pass took 0.68 of the time of three. The losing forms were throwaway timing loops.

## Roofline

At 3.2 GHz this core does two 512-bit products a cycle, whether of floats or of integers, and four operations
in all. A field product needs 65 multiplications and about 130 operations: 33 cycles, or 10.1 ns for eight.

| ns a signature, AVX-512, a core alone | Floor | Now |
|---|---|---|
| 30 products: 4 additions of 7, and 2 to prepare the point | 38 | 56 |
| Butterflies, turns, loading, cells, weights and the bins' cache misses | 5 | about 34 |
| The bins' 16,448 multiples in a span | 2 | about 8 |
| **Σ zR** | **45** | **98** |
| The keys' 34,000 multiples in a span | 9 | 27 |

Only the totals were timed. The split comes from the product's own time and from profiles. No single step
that we know of would now save 1% of a recovery.

Not built:

- Affine bins with a shared inversion save about one product in each addition, and converting the point
  costs more than those four.
- A grid with a side of 347 holds a whole span, and would save about 3 ns, but needs a third more cache.
- Stored multiples of each key would cut its 22 additions to 16, for 2 KB a key and about 10 ns a signature.
