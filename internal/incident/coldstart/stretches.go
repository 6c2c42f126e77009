package coldstart

import (
	"context"
	"slices"
	"sync"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// Stretches are what the vouched bases after a replay's start say of their chunks. They are provenlog.Stretches.
//
// A ruling that reaches a base makes its state useless, but changes neither the log's bytes nor which signatures hold.
type Stretches struct {
	// byStride has the base that lists the most chunks after each multiple of bases.Stride.
	byStride map[uint64]stretch
	used     sync.Map
}

type stretch struct {
	signed trust.SignedBase
	*bases.Base
}

func strideOf(chunk uint64) uint64 { return chunk * bases.ChunkSize / bases.Stride }

// StretchesAfter returns those of the bases that count under a ruling, and end after an entry and within the head.
func (f *Finder) StretchesAfter(ctx context.Context, first uint64, head Head, ruling rules.Ruling) *Stretches {
	s := &Stretches{byStride: map[uint64]stretch{}}
	for _, signed := range slices.Backward(f.word.Vouched(ruling)) {
		from, end := bases.StretchOf(signed.Size)
		_, isCovered := s.byStride[strideOf(from)]
		if isCovered || end*bases.ChunkSize <= first || end == from || signed.Size > head.Size() || f.undescribed[signed.BaseID] {
			continue
		}
		b, err := f.Describe(ctx, signed.BaseID)
		if err != nil && ctx.Err() == nil { // Each later turn would wait for it again.
			f.undescribed[signed.BaseID] = true
		}
		if err == nil && len(b.Bare) > 0 && b.Registry == f.word.Chain.ID() && head.Contains(b.Tree.Size, b.Tree.Root) {
			s.byStride[strideOf(from)] = stretch{signed, b}
		}
	}
	return s
}

// BareHash implements provenlog.Stretches.
func (s *Stretches) BareHash(chunk uint64) (merkle.Hash, bool) {
	b, ok := s.byStride[strideOf(chunk)]
	if !ok {
		return merkle.Hash{}, false
	}
	hash, _ := b.BareHash(chunk)
	return merkle.Hash(hash), !hash.IsZero()
}

// Used implements provenlog.Stretches.
func (s *Stretches) Used(chunk uint64) { s.used.Store(strideOf(chunk), true) }

// Believed lists the bases whose word has been taken so far, in no order. s may be nil.
func (s *Stretches) Believed() (believed []trust.SignedBase) {
	if s != nil {
		for stride := range s.used.Range {
			believed = append(believed, s.byStride[stride.(uint64)].signed)
		}
	}
	return believed
}
