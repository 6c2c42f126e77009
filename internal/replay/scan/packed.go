package scan

import (
	"errors"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/crypto/multihash"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
)

// packed scans a chunk as it is stored, in the same pass that proves it. It parses
// only the entries that their columns do not describe. journal/scan.md has the gains.
type packed struct {
	hasher multihash.Hasher
	walker segment.Walker
	wanted [segment.RunSize]uint16
	// bodies and ids are those of a run's described entries, in turn.
	bodies [segment.RunSize]multihash.Extent
	ids    [segment.RunSize][32]byte
}

var errCrowded = errors.New("the chunk has too many signatures for one batch")

// scan fills the sorter's chunk from p, and reports whether p has the true hash. If
// so it leaves the signatures queued. If not, none is queued and the chunk is worthless.
// It calls grown after each run of entries.
func (k *packed) scan(s *sorter, p *segment.Packed, want entry.Hash, grown func() error) bool {
	if s.isFresh(0) { // hints count signatures from the start of the chunk
		s.verifier.UseHints(p.Hints)
	}
	s.useWords(p.Words)
	got, err := k.walker.Walk(p, func(run *segment.Run) error {
		if err := k.add(s, run); err != nil {
			return err
		}
		return grown()
	})
	if err != nil || entry.Hash(got) != want {
		s.verifier.Discard()
		s.queued = s.queued[:0]
		return false
	}
	p.HintsFailed = s.isFresh(0) && s.verifier.HintsKept() < len(p.Hints)
	// The hash proves each word that a tuple names, since its entry was built from it.
	s.chunk.Words = p.Words
	return true
}

func (k *packed) add(s *sorter, run *segment.Run) error {
	wanted, described := k.sift(run, s.plan.Seals)
	sharded := s.plan.Shards > 0
	if sharded && (s.mayVoid || s.isFresh(uint16(run.Place+segment.RunSize-1))) {
		k.hasher.Sum(k.ids[:], entry.ChangeDomain, run.Data, described)
	}
	warm(s.chunk.Records, run.Place/segment.RunSize)
	ids := k.ids[:]
	for _, i := range wanted {
		place := uint16(run.Place) + i
		b := run.Entry(int(i))
		r := &run.Records[i]
		if sharded && r.Action != 0 {
			id := (*entry.ID)(&ids[0])
			ids = ids[1:]
			if addDescribed(s, place, b, r, id) {
				continue
			}
		}
		if body := s.parse(place, b); body != nil {
			s.addWhole(place, body)
		}
	}
	if len(s.queued) > batch.MostHinted {
		return errCrowded
	}
	s.verifier.Flush()
	return nil
}

// addDescribed adds the entry b that r describes, if a tuple can stand for it.
func addDescribed(s *sorter, place uint16, b []byte, r *segment.Record, id *entry.ID) bool {
	body := b[:len(b)-segment.SignedLength]
	signed := (*[segment.SignedLength]byte)(b[len(b)-segment.SignedLength:])
	if !s.addTuple(place, r, body, id) {
		return false
	}
	if s.isFresh(place) {
		digest := s.queue(place, 0, r.Word+1, (*sig.PublicKey)(signed[2:]), (*sig.Signature)(signed[34:]))
		codec.Copy32(digest[:], id[:])
	}
	return true
}

// sift lists the entries of a run that the scan wants, and the bodies of those that are
// described. Seals come at random, and here passing over them takes no branch.
func (k *packed) sift(run *segment.Run, seals bool) (wanted []uint16, described []multihash.Extent) {
	kept, count := 0, 0
	for i, e := range &run.Entries {
		r := &run.Records[i]
		k.wanted[kept] = uint16(i)
		k.bodies[count] = multihash.Extent{Start: e.Start, End: e.End - segment.SignedLength}
		kept += oneIf(!r.IsSeal) | oneIf(seals)
		count += oneIf(r.Action != 0)
	}
	return k.wanted[:kept], k.bodies[:count]
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// warm brings into the cache about the memory that the next run will add to each batch,
// going by the runs before. A processor fetches ahead for a few streams of writes, but
// not for two a shard.
func warm(batches []stage.Batch, runs int) {
	for i := range batches {
		warmList(batches[i].Tuples, runs)
		warmList(batches[i].Fields, runs)
	}
}

func warmList[T any](list []T, runs int) {
	expected := 2 * len(list) / (runs + 1)
	clear(list[len(list):min(cap(list), len(list)+expected)])
}
