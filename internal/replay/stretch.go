package replay

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A base lists the bare hash of each chunk of its stretch that has no hole, no verdict and no bad signature. A first sitting has no
// room to keep the log, so those hashes are taken as the scan passes. A chunk that it did not pass as stored is read again.

// bareHashes are those that a replay has taken so far, by the chunks' numbers.
type bareHashes struct {
	byChunk sync.Map
	walkers sync.Pool
}

// A hashingStore notes the bare hash of each chunk in the stretch of some bases, once that is proven.
type hashingStore struct {
	stage.Stored
	sizes  []uint64
	hashes *bareHashes
}

func (s hashingStore) Offer(ctx context.Context, n uint64, prove func(*segment.Packed, entry.Hash) bool) bool {
	_, isKnown := s.hashes.byChunk.Load(n)
	isWanted := !isKnown && slices.ContainsFunc(s.sizes, func(size uint64) bool {
		first, end := bases.StretchOf(size)
		return first <= n && n < end
	})
	return s.Stored.Offer(ctx, n, func(p *segment.Packed, want entry.Hash) bool {
		isTrue := prove(p, want)
		if isTrue && isWanted {
			s.hashes.add(n, p)
		}
		return isTrue
	})
}

func (h *bareHashes) add(n uint64, p *segment.Packed) {
	walker, ok := h.walkers.Get().(*segment.Walker)
	if !ok {
		walker = new(segment.Walker)
	}
	defer h.walkers.Put(walker)
	if hash, err := walker.BareHash(p); err == nil {
		h.byChunk.Store(n, entry.Hash(hash))
	}
}

// hashing returns the log, made to take the bare hashes that m will need.
func (m *baseMaker) hashing(log Log) Log {
	if m.WithStretch && log.Stored != nil {
		log.Stored = hashingStore{log.Stored, m.Sizes, &m.bare}
	}
	return log
}

// stretchOf returns bases.Base.Bare for a result.
func (r *run) stretchOf(ctx context.Context, m *baseMaker, result *Result) ([]entry.Hash, error) {
	first, end := bases.StretchOf(result.Size)
	hashes, verdicts := make([]entry.Hash, end-first), result.Ledger.Finder()
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(min(r.Workers, 4))
	for n := first; n < end && ctx.Err() == nil; n++ {
		from, to := n*ChunkSize, (n+1)*ChunkSize
		isChecked := result.knowsBad() && from >= result.Origin.Size
		hasBad := len(stage.Checked{Size: to, Bad: result.bad}.Within(from, to)) > 0
		if hasBad || verdicts.Next(from) < to || len(result.Gaps.Within(from, to)) > 0 {
			continue
		}
		if m.Origin != nil && m.Origin.ID() == result.Origin {
			if hash, isListed := m.Origin.BareHash(n); isListed {
				hashes[n-first] = hash
				continue
			}
		}
		if hash, isTaken := m.bare.byChunk.Load(n); isTaken && isChecked {
			hashes[n-first] = hash.(entry.Hash)
			continue
		}
		reading.Go(func() (err error) {
			hashes[n-first], err = readBareHash(ctx, r.NewReader(), n, isChecked)
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	return hashes, nil
}

// readBareHash returns that of the nth chunk. Unless its signatures are known to hold it checks them, and returns zero if one does not.
func readBareHash(ctx context.Context, read Reader, n uint64, isChecked bool) (entry.Hash, error) {
	var blanker segment.Blanker
	var bare []byte
	verifier, holds := batch.New(), true
	leaves := make([]merkle.Hash, 0, ChunkSize)
	err := read.Each(ctx, n*ChunkSize, ChunkSize, func(_ uint64, entries [][]byte) error {
		for _, e := range entries {
			if e == nil {
				return ErrGap
			}
			if !isChecked {
				queueSignatures(verifier, e)
			}
			if verifier.Len() >= ChunkSize {
				holds = len(verifier.Verify()) == 0 && holds
			}
			bare = append(bare[:0], e...)
			blanker.Blank(bare)
			leaves = append(leaves, merkle.Leaf(bare))
		}
		return nil
	})
	if err != nil || !holds || verifier.Len() > 0 && len(verifier.Verify()) > 0 {
		return entry.Hash{}, err
	}
	return entry.Hash(merkle.NewPyramid(0, 0, leaves, nil).Row(segment.ChunkLevel)[0]), nil
}

func queueSignatures(verifier *batch.Verifier, e []byte) {
	if entry.TypeOf(e) != entry.TypeChange {
		return
	}
	if change, err := entry.ParseChange(e); err == nil {
		id := [32]byte(change.ID())
		for i := range change.Signatures {
			verifier.Add(&change.Signatures[i].Key, &id, &change.Signatures[i].Value)
		}
	}
}
