package scan

import (
	"errors"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/batch"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/multihash"
	"meridian.example/cadastre/sig"
)

// packed scans a chunk as it is stored, in the same pass that proves it. It parses
// only the entries that their columns do not describe. journal/scan.md has the gains.
type packed struct {
	hasher multihash.Hasher
	walker segment.Walker
	// bodies and ids are those of a run's described entries, in turn.
	bodies [segment.RunSize]multihash.Extent
	ids    [segment.RunSize][32]byte
}

var errCrowded = errors.New("the chunk has too many signatures for one batch")

// scan fills the sorter's chunk from p, and reports whether p has the true hash. If
// so it leaves the signatures queued. If not, none is queued and the chunk is worthless.
func (k *packed) scan(s *sorter, p *segment.Packed, want entry.Hash) bool {
	if s.isFresh(0) { // hints count signatures from the start of the chunk
		s.verifier.UseHints(p.Hints)
	}
	got, err := k.walker.Walk(p, func(run *segment.Run) error { return k.add(s, run) })
	if err != nil || entry.Hash(got) != want {
		s.verifier.Discard()
		s.queued = s.queued[:0]
		return false
	}
	// The hash proves each word that a tuple names, since its entry was built from it.
	s.chunk.Words = p.Words
	return true
}

func (k *packed) add(s *sorter, run *segment.Run) error {
	sharded := s.plan.Shards > 0
	if sharded && (s.mayVoid || s.isFresh(uint16(run.Place+segment.RunSize-1))) {
		k.identify(run)
	}
	described := 0
	for i := range run.Records {
		place, b, r := uint16(run.Place+i), run.Entry(i), &run.Records[i]
		if sharded && r.Action != 0 {
			id := &k.ids[described]
			described++
			if s.addTuple(place, r, b[:len(b)-segment.SignedLength], (*entry.ID)(id)) {
				if s.isFresh(place) {
					signed := b[len(b)-segment.SignedLength:]
					digest := s.queue(place, 0, r.Word, (*sig.PublicKey)(signed[2:]), (*sig.Signature)(signed[34:]))
					codec.Copy32(digest[:], id[:])
				}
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

// identify sets k.ids.
func (k *packed) identify(run *segment.Run) {
	count := 0
	for i, e := range &run.Entries {
		k.bodies[count] = multihash.Extent{Start: e.Start, End: e.End - segment.SignedLength}
		if run.Records[i].Action != 0 {
			count++
		}
	}
	k.hasher.Sum(k.ids[:], entry.ChangeDomain, run.Data, k.bodies[:count])
}
