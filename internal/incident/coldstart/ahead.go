package coldstart

import (
	"context"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// Until the ruling comes, nobody knows which base will be needed. A check that waits gets ready for one base, which serves
// every ruling that reaches no further back. So what it fetches does not grow with the wait, or with the log's age.

// mostAhead bounds the entries that are fetched with no ruling, where the sittings do not: eight months of the largest registry's, or 7 GB.
const mostAhead = 1 << 26

// Ahead returns the base to get ready for in a log of so many entries, or nil if none is vouched. It is that of the sitting before the last.
func (w Word) Ahead(head uint64) *trust.SignedBase {
	vouched := slices.DeleteFunc(w.Vouched(rules.Ruling{}), func(b trust.SignedBase) bool { return b.Size > head })
	if len(vouched) == 0 {
		return nil
	}
	var sittings []uint64
	for _, b := range slices.Backward(vouched) {
		if b.Size%bases.Stride != 0 {
			sittings = append(sittings, b.Size)
		}
	}
	first := max(sittingBeforeLast(head, sittings, len(w.Chain.Current().Config.Trustees)), head-min(head, mostAhead))
	i := slices.IndexFunc(vouched, func(b trust.SignedBase) bool { return b.Size >= first })
	if i < 0 {
		i = len(vouched) - 1
	}
	return &vouched[i]
}

// sittingBeforeLast takes the heads at which trustees sat, the newest first, and returns 0 if all are of one sitting.
// Each trustee may have sat at another head. Those lie close together, compared with the gaps around them.
func sittingBeforeLast(head uint64, heads []uint64, trustees int) uint64 {
	heads = heads[:min(len(heads), trustees+1)]
	var widest uint64
	for _, size := range heads {
		widest, head = max(widest, head-size), size
	}
	for i := 1; i < len(heads); i++ {
		if heads[i-1]-heads[i] > widest/4 {
			return heads[i]
		}
	}
	return 0
}

// FetchAhead brings the pieces of a base into the audit's directory.
func (f *Finder) FetchAhead(ctx context.Context, id trust.BaseID, log *progress.Log) error {
	b, err := f.Describe(ctx, id)
	if err == nil {
		_, err = f.Fetch(ctx, b, log)
	}
	return err
}

// PiecesHeld counts those of a base that the audit's directory has. The base may be nil.
func (f *Finder) PiecesHeld(base *trust.SignedBase) int {
	if base == nil || f.own == "" {
		return 0
	}
	b, err := f.own.Base(base.BaseID)
	if err != nil {
		return 0
	}
	return len(b.Pieces) - len(f.own.Lacks(b))
}
