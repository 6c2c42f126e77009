package load

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// pageSize is the limit of the lookups that list things.
const pageSize = 10

// A mix chooses what to ask and what to update.
type mix struct {
	*catalog
	seed uint64
	even bool
	// systems is how many holdings are AS numbers. They sort first.
	systems int
}

func newMix(cat *catalog, seed uint64, even bool) *mix {
	m := &mix{catalog: cat, seed: seed, even: even}
	for m.systems < len(cat.holdings) && cat.holdings[m.systems].Family == number.ASN {
		m.systems++
	}
	return m
}

// dice give request n the same choices whichever sender makes it.
type dice struct {
	*rand.Rand
	source *rand.PCG
}

func newDice() dice {
	source := rand.NewPCG(0, 0)
	return dice{rand.New(source), source}
}

func (d dice) reset(seed, n uint64) { d.source.Seed(seed*golden+n, n*golden) }

const golden = 0x9e3779b97f4a7c15

// pick returns one of n things by Zipf's law: the kth busiest gets 1/k of the
// busiest's share. The seed decides which is which, and a prime step scatters
// the ranks, so that the busy ones are not neighbours.
func (m *mix) pick(d dice, n int) int {
	if m.even {
		return d.IntN(n)
	}
	const step = 2654435761
	rank := uint64(math.Exp(d.Float64()*math.Log(float64(n+1)))) - 1
	return int((m.seed*golden>>1 + rank*step) % uint64(n))
}

// subject returns the numbers of a record, or of a holding if there are no records.
func (m *mix) subject(d dice) number.Range {
	if len(m.records) == 0 {
		return m.holdings[m.pick(d, len(m.holdings))].Range
	}
	return m.records[m.pick(d, len(m.records))].Range
}

// someNumber returns one number of r.
func someNumber(d dice, r number.Range) number.Range {
	span := r.Span()
	offset := number.Number{Hi: d.Uint64() >> bits.LeadingZeros64(span.Hi), Lo: d.Uint64()}
	if span.Hi == 0 {
		offset.Lo >>= bits.LeadingZeros64(span.Lo)
	}
	if span.Less(offset) {
		offset = offset.Sub(span)
	}
	return number.Single(r.Family, r.First.Add(offset))
}

// A question is a query, and the holder that it is about, if it is about one.
type question struct {
	state.Query
	holder *holder
}

func (m *mix) question(d dice) question {
	q := question{Query: state.Query{Kind: state.QueryNumbers, Range: m.subject(d)}}
	switch share := d.IntN(1000); {
	case share < 550: // an address
		q.Range = someNumber(d, q.Range)
	case share < 700: // a record's own prefix or range
	case share < 730: // a range that is not a record's
		q.Range.First = someNumber(d, q.Range).First
	case share < 810 && m.systems > 0:
		q.Range = someNumber(d, m.holdings[m.pick(d, m.systems)].Range)
	case share < 870: // any number at all, most often nobody's
		q.Range = someNumber(d, q.Range.Family.All())
	case share < 900:
		q.Kind, q.Limit = state.QueryInside, pageSize
	case share < 979:
		m.aboutHolder(d, &q, state.QueryHolder)
	case share < 999:
		m.aboutHolder(d, &q, state.QueryHoldings)
		q.Limit = pageSize
	default:
		q.Query = state.Query{Kind: state.QueryMeta}
	}
	return q
}

// aboutHolder turns q into a question about the holder of its numbers.
func (m *mix) aboutHolder(d dice, q *question, kind state.QueryKind) {
	h := m.holdingOf(q.Range)
	if h == nil {
		return
	}
	q.holder = &m.holders[h.holder]
	q.Query = state.Query{Kind: kind, Handle: q.holder.handle}
	if q.Handle == "" || d.IntN(4) == 0 {
		q.Handle, q.Holder = "", q.holder.id
	}
}
