package replay_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

// plainlyBare is the nth chunk as the specification has it, and whether all its signatures hold.
func (l *randomLog) plainlyBare(n uint64) (entries [][]byte, holds bool) {
	holds = true
	for index := n * replay.ChunkSize; index < (n+1)*replay.ChunkSize; index++ {
		e := l.at(index)
		if entry.TypeOf(e) == entry.TypeChange {
			if c, err := entry.ParseChange(e); err == nil {
				for i, s := range c.Signatures {
					holds = holds && !l.spoiled[s.Value]
					c.Signatures[i].Value = sig.Signature{}
				}
				e = c.Bytes()
			}
		}
		entries = append(entries, e)
	}
	return entries, holds
}

// cleanse replaces with fillers the entries from an index on that have verdicts, and if thorough those with a bad signature.
func (b *board) cleanse(first uint64, thorough bool) {
	for index := first; thorough && index < b.log.size; index++ {
		if e := b.log.at(index); entry.TypeOf(e) == entry.TypeChange {
			c, err := entry.ParseChange(e)
			if err == nil && slices.ContainsFunc(c.Signatures, func(s entry.Signature) bool { return b.log.spoiled[s.Value] }) {
				b.log.set(index, filler)
			}
		}
	}
	for again := true; again; {
		again = false
		for line := range must(b.job().Replay(b.t.Context())).Ledger.Lines(0) {
			if line.Index >= first {
				b.log.set(line.Index, filler)
				again = true
			}
		}
	}
}

func (b *board) makeStretched(job replay.Job, origin *bases.Base) *bases.Base {
	var made []*bases.Base
	job.Workers, job.Shards, job.Bases = 1+b.IntN(4), pick(b.dice, 0, 1, 3), b.making(b.records(nil), []uint64{job.Size}, &made)
	job.Bases.WithStretch, job.Bases.Origin = true, origin
	must(job.Replay(b.t.Context()))
	return made[0]
}

// A bareStore has only the chunks that a base lists, as a mirror makes them.
type bareStore struct {
	base   *bases.Base
	chunks map[uint64]*segment.Packed
	taken  *atomic.Int32
}

func (b *board) bareStore(base *bases.Base, taken *atomic.Int32) bareStore {
	s, dir := bareStore{base, map[uint64]*segment.Packed{}, taken}, b.t.TempDir()
	w := must(segment.NewBareWriter(dir, 0))
	for n, hash := range base.Bare {
		if hash.IsZero() {
			continue
		}
		var blanker segment.Blanker
		entries := slices.Clone(must(b.log.newReader()(b.t.Context(), uint64(n)*replay.ChunkSize, replay.ChunkSize)))
		for i := range entries {
			entries[i] = bytes.Clone(entries[i])
			blanker.Blank(entries[i])
		}
		must(w.Add(uint64(n), entries, nil))
		s.chunks[uint64(n)] = &segment.Packed{IsBare: true}
	}
	must(0, w.Commit())
	for n, p := range s.chunks {
		must(0, segment.NewDir(dir).Pack(n, merkle.Hash(base.Bare[n]), p))
	}
	return s
}

func (bareStore) Expect(context.Context, uint64, uint64) {}

func (s bareStore) Offer(_ context.Context, n uint64, prove func(*segment.Packed, entry.Hash) bool) bool {
	if s.chunks[n] == nil || !prove(new(*s.chunks[n]), s.base.Bare[n]) {
		return false
	}
	s.taken.Add(1)
	return true
}

func TestAReplayOfBareChunksAgreesWithOneFromEntryZero(t *testing.T) {
	testenv.Slow(t)
	var taken, onlyBad atomic.Int32
	t.Cleanup(func() {
		if t.Logf("%d chunks were read bare, and %d had a bad signature and no verdict", taken.Load(), onlyBad.Load()); taken.Load() == 0 || onlyBad.Load() == 0 {
			t.Error("the histories lack a kind of chunk")
		}
	})
	for seed := range max(*histories/3, 8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			b := newBoard(t, seed)
			if b.run(1000); b.oneIn(2) {
				b.recover()
			}
			chunk := func() {
				first := b.log.size
				if b.run(first + 400); !b.oneIn(5) {
					b.cleanse(first, b.oneIn(2))
				}
				b.nextChunk()
			}
			b.nextChunk()
			chunk()
			// This one ends inside a chunk, so the next must check signatures from before it.
			b.run(b.log.size + 100)
			b.cleanse(b.log.size/replay.ChunkSize*replay.ChunkSize, b.oneIn(2))
			start, earlier := b.makeStretched(b.job(), nil), len(b.logged)
			if chunk(); b.oneIn(2) {
				b.upkeep()
			}
			chunk()
			chunk()
			b.log.append(filler)

			later := b.compareStretches(start, &onlyBad)
			b.run(b.log.size + 300)
			b.logged = b.logged[earlier:]
			job := b.job()
			if job.Pending = b.ruling(); job.Earlier != nil {
				job.Earlier, job.Certified = nil, job.Earlier.Store()
			}
			c := b.newCheck(job)
			c.job.Stored = b.bareStore(later, &taken)
			c.remade[start.Tree.Size] = start.WithoutStretch()
			c.from(start.WithoutStretch())
		})
	}
}

// compareStretches makes the base at the head in every way, and holds what it lists to the specification.
func (b *board) compareStretches(start *bases.Base, onlyBad *atomic.Int32) *bases.Base {
	job := b.job()
	verdicts, want := must(job.Replay(b.t.Context())).Ledger, make([]entry.Hash, job.Size/replay.ChunkSize)
	for n := range uint64(len(want)) {
		entries, holds := b.log.plainlyBare(n)
		switch {
		case verdicts.Finder().Next(n*replay.ChunkSize) < (n+1)*replay.ChunkSize || slices.ContainsFunc(entries, func(e []byte) bool { return e == nil }):
		case holds:
			want[n] = entry.Hash(merkle.RootOf(entries, 0, nil))
		default:
			onlyBad.Add(1)
		}
	}
	made := map[string]*bases.Base{"by readers": b.makeStretched(job, nil)}
	job.Stored = b.log.store(b.t)
	made["from stored chunks"] = b.makeStretched(job, nil)
	if job.Earlier != nil {
		job.Earlier, job.Certified = nil, job.Earlier.Store()
	}
	for i, from := range []*bases.Base{start.WithoutStretch(), start} {
		job.From = must(replay.FromBase(b.t.Context(), job.Log, b.records(nil), from, b.fetch))
		made[fmt.Sprint("from a base of version ", i+1)] = b.makeStretched(job, from)
	}
	for how, base := range made {
		if !slices.Equal(base.Bare, want) || base.ID() != made["by readers"].ID() {
			b.t.Fatalf("made %s, it is\n%sand should list %v", how, base.Text(), want)
		}
	}
	return made["by readers"]
}
