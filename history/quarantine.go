package history

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/verdict"
)

// Neighbours are the verdicts nearest to one entry, proven in the quarantine.
// Verdicts are in order of index, so two that are side by side show that no
// entry between them was set aside.
type Neighbours struct {
	// Size is the number of verdicts, and From the place of the first shown.
	Size     int64               `json:"size"`
	From     int64               `json:"from"`
	Verdicts verdict.List        `json:"verdicts"`
	Proofs   [][]checkpoint.Hash `json:"proofs"`
}

var errQuarantine = errors.New("what a recovery made of it is not proven against the quarantine root")

// Find returns the verdict on the entry at index, or nil if there is proven to
// be none. The root does not fix Size, and need not: under any size, paths that
// hash to it are the true tree's, and adjacent or outermost ones still are.
func (n *Neighbours) Find(root entry.Hash, index uint64) (*verdict.Verdict, error) {
	shown := len(n.Verdicts)
	if shown == 0 && root == n.Verdicts.Root() {
		return nil, nil
	}
	if shown == 0 || shown > 2 || len(n.Proofs) != shown || n.Size > checkpoint.MaxSize {
		return nil, errQuarantine
	}
	for i := range n.Verdicts {
		leaf := tlog.RecordHash(n.Verdicts[i].Append(nil))
		if tlog.CheckRecord(n.Proofs[i], n.Size, tlog.Hash(root), n.From+int64(i), leaf) != nil {
			return nil, errQuarantine
		}
	}
	if n.Verdicts[0].Index > index && n.From > 0 || n.Verdicts[shown-1].Index < index && n.From+int64(shown) < n.Size {
		return nil, errQuarantine
	}
	return n.Verdicts.Find(index), nil
}

// A verdict's hash covers its index and all of its ranges at once, so a neighbour can only be shown whole.
const (
	// MaxListBytes is the most ListBytes that a replica sends for one entry. It is about 800,000 IPv6 ranges.
	MaxListBytes = 64 << 20
	// MaxReplyBytes is the largest reply that carries verdicts.
	MaxReplyBytes = MaxListBytes + 16<<20
)

// ListBytes is about the most that the verdicts' lists take as JSON. n may be nil.
func (n *Neighbours) ListBytes() (size int) {
	const ipv4Range, ipv6Range, link = 34, 82, 16
	if n == nil {
		return 0
	}
	for _, v := range n.Verdicts {
		each := ipv4Range
		if len(v.Skipped) > 0 && v.Skipped[0].Family == number.IPv6 {
			each = ipv6Range
		}
		size += each*len(v.Skipped) + link*len(v.ReliedOn)
	}
	return size
}

// A Quarantine is a recovery's verdicts, hashed for proving.
type Quarantine struct{ *verdict.Store }

// NewQuarantine hashes list.
func NewQuarantine(list verdict.List) *Quarantine { return &Quarantine{list.Store()} }

// Around proves the verdict on the entry at index, or that there is none.
func (q *Quarantine) Around(index uint64) *Neighbours {
	next, at := q.Finder().From(index)
	from := max(0, at-1)
	end := min(q.Len(), at+1)
	if next != nil && next.Index == index {
		from = at
	}
	n := &Neighbours{Size: int64(q.Len()), From: int64(from)}
	for place := from; place < end; place++ {
		v, proof := q.Prove(place)
		n.Verdicts, n.Proofs = append(n.Verdicts, v), append(n.Proofs, proof)
	}
	return n
}

// Verdicts returns a copy of them all.
func (q *Quarantine) Verdicts() verdict.List { return q.List() }

// SetAsideReason tells a change's sender of the verdict on it.
func SetAsideReason(v *verdict.Verdict) string {
	extent := "it aside"
	if v.Partly() {
		extent = fmt.Sprintf("it aside for %v, and kept the rest", v.Skipped)
	}
	return fmt.Sprintf("the change was saved as entry %d, but a recovery set %s (%s): see cadastre history, and sign afresh whatever is still wanted",
		v.Index, extent, v.Class)
}
