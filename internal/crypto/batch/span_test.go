package batch_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/testenv"
)

// A chunk is a batch as a replay gives it.
type chunk struct {
	all   []signed
	hints []byte
	bad   []int
}

func chunkOf(all []signed, bad []int) *chunk {
	c, nonces := &chunk{all: all, bad: bad}, make([][32]byte, len(all))
	for i, s := range all {
		nonces[i] = [32]byte(s.sig[:32])
	}
	c.hints = new(batch.Hinter).AppendNonces(nil, nonces)
	return c
}

func (c *chunk) queue(v *batch.Verifier) {
	v.UseHints(c.hints)
	for i := range c.all {
		s := &c.all[i]
		*v.Next(&s.key, &s.sig) = s.digest
		if i%500 == 499 {
			v.Flush()
		}
	}
}

// verifySpan returns each chunk's bad signatures, and the chunks that it queued twice.
// It calls before ahead of each chunk.
func verifySpan(v *batch.Verifier, span []*chunk, before func()) (bad [][]int, again []int) {
	bad = make([][]int, len(span))
	for id, c := range span {
		before()
		v.WillDefer()
		c.queue(v)
		bad[id] = v.Defer(id)
	}
	again = v.Settle()
	for _, id := range again {
		span[id].queue(v)
		bad[id] = v.Verify()
	}
	return bad, again
}

func checkSpan(t *testing.T, v *batch.Verifier, span []*chunk, before func()) (again []int) {
	t.Helper()
	bad, again := verifySpan(v, span, before)
	for id, c := range span {
		if !slices.Equal(bad[id], c.bad) {
			t.Fatalf("chunk %d of %d: bad are %v, want %v", id, len(span), bad[id], c.bad)
		}
	}
	return again
}

// spoiled returns a copy of c in which the given signatures are bad.
func (c *chunk) spoiled(bad ...int) *chunk {
	all := slices.Clone(c.all)
	for _, i := range bad {
		all[i].digest[0]++
	}
	return &chunk{all, c.hints, bad}
}

func cleanChunks(sizes ...int) (chunks []*chunk) {
	for seed, n := range sizes {
		chunks = append(chunks, chunkOf(shape{keys: 300}.generate(uint64(seed), n)))
	}
	return chunks
}

func TestSpansGiveTheVerdictsOfSingleChecks(t *testing.T) {
	testenv.Slow(t)
	random := rand.New(rand.NewPCG(1, 2))
	clean := cleanChunks(0, 5, 9, 100, 700, 2048, 2049, 4500)
	clean = append(clean, chunkOf(shape{}.generate(20, 600)))
	draw := func(oneIn int) *chunk {
		c := clean[random.IntN(len(clean))]
		var bad []int
		if len(c.all) > 0 && random.IntN(oneIn) == 0 {
			bad = random.Perm(len(c.all))[:1+random.IntN(5)]
			slices.Sort(bad)
		}
		c = c.spoiled(bad...)
		switch random.IntN(6) {
		case 0:
			c.hints = nil
		case 1:
			c.hints = clean[random.IntN(len(clean))].hints
		}
		return c
	}
	v := batch.New()
	// Batches that are withdrawn or checked at once come between the deferred ones.
	interrupt := func() {
		switch c := draw(2); random.IntN(10) {
		case 0:
			c.queue(v)
			v.Discard()
		case 1:
			c.queue(v)
			if got := v.Verify(); !slices.Equal(got, c.bad) {
				t.Fatalf("between deferred batches, bad are %v, want %v", got, c.bad)
			}
		}
	}
	for round := range 24 {
		span := make([]*chunk, 1+random.IntN(16))
		for i := range span {
			span[i] = draw([]int{1 << 30, 12, 12, 2}[round%4])
		}
		checkSpan(t, v, span, interrupt)
	}
}

func TestOnlyTheChunksThatFailAreQueuedAgain(t *testing.T) {
	clean := cleanChunks(2500)[0]
	for _, failing := range [][]int{nil, {1}, {4}, {6}, {2, 3, 6}} {
		span := slices.Repeat([]*chunk{clean}, 7)
		var v *batch.Verifier
		for _, id := range failing {
			span[id] = clean.spoiled(2400 - id)
		}
		withdraw := func() {
			clean.spoiled(7).queue(v)
			v.Discard()
		}
		for _, before := range []func(){func() {}, withdraw} {
			v = batch.New()
			if again := checkSpan(t, v, span, before); !slices.Equal(again, failing) {
				t.Errorf("chunks %v were queued again, want %v", again, failing)
			}
		}
	}
}

func TestErrorsInTwoChunksDoNotCancel(t *testing.T) {
	clean := cleanChunks(100)[0]
	span := []*chunk{clean, clean.spoiled(), clean.spoiled()}
	for id, shift := range map[int]int64{1: 1, 2: -1} {
		span[id].all[50], span[id].bad = shifted(clean.all[50], big.NewInt(shift)), []int{50}
	}
	checkSpan(t, batch.New(), span, func() {})
}

func TestALogThatIsBadThroughoutIsNotReadTwice(t *testing.T) {
	span, v := slices.Repeat([]*chunk{cleanChunks(1000)[0].spoiled(5, 500)}, 6), batch.New()
	for range 2 {
		if again := checkSpan(t, v, span, func() {}); len(again) > 0 {
			t.Errorf("chunks %v were queued again", again)
		}
	}
}

func TestAFailureOutlivesAnEarlySettling(t *testing.T) {
	clean := cleanChunks(20)[0]
	span := slices.Repeat([]*chunk{clean}, 200)
	span[3], span[199] = clean.spoiled(1), clean.spoiled(2)
	checkSpan(t, batch.New(), span, func() {})
}

// Keys that are no points are quick to make and to refuse.
func TestAFloodOfKeysDoesNotConfuseDeferredChunks(t *testing.T) {
	testenv.Slow(t)
	clean := cleanChunks(300)[0]
	flood := &chunk{}
	for i := range 140000 {
		s := signed{key: [32]byte{byte(i), byte(i >> 8), byte(i >> 16)}}
		s.sig[63] = 0xff
		flood.all, flood.bad = append(flood.all, s), append(flood.bad, i)
	}
	checkSpan(t, batch.New(), []*chunk{clean, clean.spoiled(9), flood, clean, clean.spoiled(8)}, func() {})
}

func TestHintsAreDroppedEarlyOnlyIfMostAreFalse(t *testing.T) {
	c := cleanChunks(7000)[0]
	right := c.hints
	someFalse, allFalse := slices.Clone(right), slices.Clone(right)
	for i := 0; i < len(right); i += 64 {
		someFalse[i]++
	}
	slices.Reverse(allFalse)
	for i, hints := range [][]byte{right, someFalse, allFalse} {
		v := batch.New()
		c.hints = hints
		c.queue(v)
		if want := []int{len(right), len(right), 0}[i]; v.HintsKept() != want {
			t.Errorf("case %d: %d bytes of hints are kept, want %d", i, v.HintsKept(), want)
		}
		if bad := v.Verify(); len(bad) > 0 {
			t.Errorf("case %d: %v are refused", i, bad)
		}
	}
}

// BenchmarkSpan checks 16 chunks together, as a replay does.
func BenchmarkSpan(b *testing.B) {
	for _, s := range shapes {
		if s.bad == 1 || s.keys == 1 {
			continue
		}
		for _, hints := range []string{"true", "none", "false"} {
			b.Run(fmt.Sprintf("%s/hints=%s", s.name, hints), func(b *testing.B) {
				span, v := make([]*chunk, 16), batch.New()
				for i := range span {
					span[i] = chunkOf(s.generate(uint64(i), replayBatch))
					switch hints {
					case "none":
						span[i].hints = nil
					case "false":
						slices.Reverse(span[i].hints)
					}
				}
				verifySpan(v, span, func() {})
				least := int64(math.MaxInt64)
				for b.Loop() {
					start := processorTime(b)
					verifySpan(v, span, func() {})
					least = min(least, processorTime(b)-start)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(least)/float64(len(span)*replayBatch), "least-cpu-ns/sig")
			})
		}
	}
}
