// Package stage holds what the stages of a replay share: the Plan, and the values
// that pass from one stage to the next.
//
//	log ─ scan ─┬─ Ordered ─ holdings ─┬──────── Skips ─┬─ verdicts
//	            │                   Effects             │
//	            └─ Batch ─────────── records ─── Skips ─┘
//
// A Chunk and its Effects are flat, so they cross a network as they cross between cores.
package stage

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// A Plan is all that a stage knows of its replay. It does not change once prepared.
type Plan struct {
	// Size is where the stages stop.
	Size uint64
	// Ruled is the epochs, and then one at the end of the log that opens nothing and only carries a draft ruling.
	Ruled []rules.Epoch
	// Earlier, if not nil, is the quarantine to keep. It stands for that of each
	// recovery among the first EarlierFor epochs.
	Earlier    *verdict.Store
	EarlierFor int
	// Shards is how many ways the records are split. With none, record changes are Ordered too.
	Shards int
	// Seals has the scan keep them: in a chunk's Seals, or with no shards among the Ordered.
	Seals bool
	// SeenBy, if set, gives for each chunk a Unix time by which it had been witnessed, or 0. Its first call may wait,
	// so workers are never told of it.
	// IgnoreExpiries clears every transfer without that.
	SeenBy         func() []int64
	IgnoreExpiries bool
	// IgnoreIrregular spares finding the irregular changes that no ruling voids.
	IgnoreIrregular bool
	// OnlyAuthority has no change judged or applied at any number. Workers are never told of it.
	OnlyAuthority bool
	// LeavesClosed opens no epoch that begins at Size. Workers are never told of it.
	LeavesClosed bool
	// CostLimit may be nil.
	CostLimit *CostLimit
	// Seed is secret, so that no history can be shaped to crowd one shard.
	Seed [2]uint64

	rulings    *rules.Rulings
	sealLimit  *SealLimit
	trustees   []sig.PublicKey
	takesNotes bool
}

// NewSeed draws a plan's Seed. A test may replace it as its program starts, so that a run can be repeated.
var NewSeed = func() (uint64, uint64) { return rand.Uint64(), rand.Uint64() }

// Prepare completes a plan whose exported fields are set. It draws a Seed if there is none.
func (p *Plan) Prepare() *Plan {
	p.rulings, p.sealLimit = rules.NewRulings(p.Ruled), new(SealLimit)
	for _, e := range p.Ruled {
		for _, key := range e.Trustees.Keys {
			p.trustees = rules.AddSigner(p.trustees, key)
		}
	}
	p.takesNotes = !p.IgnoreIrregular && slices.ContainsFunc(p.Epochs(), func(e rules.Epoch) bool { return (&rules.Meta{Version: e.Version}).CountsKeys() })
	if p.Seed == [2]uint64{} {
		mask, factor := NewSeed()
		p.Seed = [2]uint64{mask, factor | 1}
	}
	return p
}

// TakesNotes reports whether the stages make Notes. Only some versions of the rules have claims.
func (p *Plan) TakesNotes() bool { return p.takesNotes }

// SealLimit is shared by the stages on one machine.
func (p *Plan) SealLimit() *SealLimit { return p.sealLimit }

// Epochs are those that the replay opens.
func (p *Plan) Epochs() []rules.Epoch { return p.Ruled[:len(p.Ruled)-1] }

// ContextAt is the context that a change at index must carry.
func (p *Plan) ContextAt(index uint64) (context entry.Hash) {
	for _, e := range p.Epochs() {
		if e.Index <= index {
			context = e.Context
		}
	}
	return context
}

// Knows reports whether the epoch of the entry at index has the operation with this code.
func (p *Plan) Knows(index uint64, code entry.Code) bool {
	if rules.Knows(1, code) {
		return true
	}
	return rules.Knows(rules.VersionAt(p.Epochs(), index), code)
}

// MayVoid reports whether Voids can be true of any change up to index.
func (p *Plan) MayVoid(index uint64) bool { return p.rulings.MayVoid(index) }

// Voids reports whether a ruling names the change with this ID.
func (p *Plan) Voids(id entry.ID) bool { return p.rulings.Voids(id) }

// IsTrustee reports whether key is a trustee's in any epoch.
func (p *Plan) IsTrustee(key sig.PublicKey) bool { return slices.Contains(p.trustees, key) }

// IsOrdinary reports whether key is never a trustee's, and is never ruled stolen.
func (p *Plan) IsOrdinary(key sig.PublicKey) bool {
	return !p.rulings.Discounts(key) && !p.IsTrustee(key)
}

// RulesWithin reports whether an epoch begins from index first up to and including end,
// or a ruling may void an irregular change there.
func (p *Plan) RulesWithin(first, end uint64) bool {
	for i := range p.Ruled {
		e := &p.Ruled[i]
		opens := i < len(p.Epochs()) && first <= e.Index && e.Index <= end
		if voided := e.Ruling.VoidIrregular; opens || voided != nil && voided.First < end && first < voided.End {
			return true
		}
	}
	return false
}

func (p *Plan) seenTimes() []int64 {
	if p.SeenBy == nil {
		return nil
	}
	return p.SeenBy()
}

// MayHaveLapsed reports whether SeenBy does not clear a transfer at index that has this expiry.
func (p *Plan) MayHaveLapsed(expires, index uint64) bool {
	if p.IgnoreExpiries {
		return false
	}
	chunk := index / ChunkSize
	seen := p.seenTimes()
	if chunk >= uint64(len(seen)) || seen[chunk] == 0 {
		return expires != 0
	}
	return rules.HasLapsed(&entry.Transfer{Expires: expires}, time.Unix(seen[chunk], 0))
}

// Settle applies to a the rulings and the verdict of an earlier recovery. It
// reports whether there is such a verdict, so that a is skipped in any case.
func (p *Plan) Settle(a *rules.Act, earlier verdict.Finder) (held bool) {
	p.rulings.Discount(a)
	v := earlier.Find(a.Index)
	if v == nil {
		return false
	}
	a.Barred, a.Voided = v.Skipped, a.Voided || !v.Partly()
	return true
}

// VoidsIrregular reports whether a ruling voids the change at index if it is irregular.
//
// Such a ruling is about the changes that its trustees saw. A later ruling or hole
// could make an innocent change look irregular, so a replay that knows of either
// leaves the earlier quarantine to keep those changes voided.
func (p *Plan) VoidsIrregular(index uint64) bool {
	size := p.Ruled[len(p.Ruled)-1].Index
	reach := size
	for i := len(p.Ruled) - 1; i >= 0; i-- {
		e := &p.Ruled[i]
		overruled := reach < e.Index
		quarantined := p.Earlier != nil && i < p.EarlierFor && e.Index < size
		if e.Ruling.VoidIrregular.Contains(index) && !overruled && !quarantined {
			return true
		}
		reach = min(reach, e.Ruling.Reach())
	}
	return false
}

// Hash mixes a name's bits with a small tag, under the plan's secret.
func (p *Plan) Hash(nameBits, tag uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(nameBits^p.Seed[0], odd+2*tag)
	high, low = bits.Mul64(high^low, p.Seed[1])
	return high ^ low
}
