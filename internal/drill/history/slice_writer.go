package history

import (
	"context"
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// A sliceWriter writes one slice of the log: it signs each change, applies it, and
// seals each batch with the state's root.
type sliceWriter struct {
	applier
	dir string
	// sealedState is the file for the state at the end of the witnessed log, with its forgeries.
	sealedState string
	// witnessed are the sizes of the checkpoints that witnesses retain.
	witnessed []uint64
	meter     *progress.Meter

	out     written
	signer  *fastsign.Signer
	hinter  batch.Hinter
	arena   []byte
	entries [][]byte
	pack    []document.Document
}

// begin takes over the slice's planner and its state, which it restores if there is none.
func (s *sliceWriter) begin(job *slice) (err error) {
	s.planner, job.planner = job.planner, nil
	if job.state != nil {
		s.txn, job.state = job.state.Begin(), nil
	} else if s.txn, err = restore(s.planner, (*step).corrupt); err != nil {
		return err
	}
	s.out = written{Before: s.txn.Root(), Nodes: nodes{}}
	return nil
}

func (s *sliceWriter) writeSlice(ctx context.Context, job *slice) (err error) {
	if err := s.begin(job); err != nil {
		return err
	}
	for first := job.first; first < job.end; first += segment.Size {
		if err := s.writeSegment(ctx, first, min(first+segment.Size, job.end)); err != nil {
			return err
		}
	}
	s.out.After = s.txn.Root()
	if job.end == s.end.size {
		if err := durable.Stream(s.sealedState, 0o644, s.txn.Commit().WriteSnapshot); err != nil {
			return err
		}
		s.out.Tail, err = s.writeTail()
	}
	job.written = new(s.out) // a copy, which lets go of the sliceWriter's state
	return err
}

func (s *sliceWriter) writeSegment(ctx context.Context, first, end uint64) error {
	n := first / segment.Size
	w, err := segment.NewWriter(archive.LogDir(s.dir), n)
	if err != nil {
		return err
	}
	defer w.Abort()
	s.pack = s.pack[:0]
	for at := first; at < end && err == nil; at += segment.ChunkSize {
		if err = s.fillChunk(at, min(at+segment.ChunkSize, end)); err != nil {
			return err
		}
		if len(s.entries) < segment.ChunkSize {
			s.out.Rest = s.entries
		} else if err = s.storeChunk(w, at/segment.ChunkSize); err != nil {
			return err
		}
		s.meter.Add(uint64(len(s.entries)))
		err = ctx.Err()
	}
	if err == nil && end-first >= segment.ChunkSize {
		err = w.Commit()
	}
	if err != nil {
		return err
	}
	return document.WritePack(archive.DocumentDir(s.dir), n, s.pack)
}

// storeChunk adds s.entries to a segment, with the hints that a replica would write.
func (s *sliceWriter) storeChunk(w *segment.Writer, chunk uint64) error {
	tiles := segment.HashTiles(s.entries, chunk*segment.ChunkSize, nil)
	root, err := w.AddHashed(chunk, s.entries, tiles, nil)
	if err != nil {
		return err
	}
	s.out.Chunks = append(s.out.Chunks, root)
	s.out.Nodes.keep(chunk, s.entries, tiles, s.witnessed)
	w.AddHints(chunk, s.hinter.Append(nil, s.entries))
	return nil
}

// fillChunk makes the entries [first, end). Each chunk has its own nonces, so
// the signatures do not depend on where the slice began.
func (s *sliceWriter) fillChunk(first, end uint64) error {
	s.signer = fastsign.New(secret(s.Seed, "nonces", first))
	s.arena, s.entries = s.arena[:0], s.entries[:0]
	if founded := uint64(len(s.founding)); first < founded { // a large import fills many chunks
		s.entries = append(s.entries, s.founding[first:min(end, founded)]...)
	}
	for s.size < end {
		start := len(s.arena)
		if s.sealDue() {
			s.seal()
			s.arena = append(s.arena, entry.Seal(s.txn.Root())...)
		} else if err := s.writeChange(); err != nil {
			return err
		}
		s.entries = append(s.entries, s.arena[start:len(s.arena):len(s.arena)])
	}
	return nil
}

func (s *sliceWriter) writeChange() error {
	var m move
	s.next(&m)
	if m.kind == movePlot {
		st := s.plot.steps[m.subject]
		s.arena = append(s.arena, st.bytes...)
		s.pack = appendDocuments(s.pack, m.at, st.documents)
		return st.corrupt(s.txn)
	}
	s.compose(&m)
	signed := s.act.ID
	if m.kind == moveSpoiled {
		// A good signature of something else is the dearest kind to find out.
		signed[0] ^= 1
	}
	s.arena = appendSigned(append(s.arena, s.body...), s.signer, signed, s.signers)
	s.pack = appendDocuments(s.pack, m.at, s.documents)
	if m.kind == moveSpoiled {
		s.out.Spoiled = append(s.out.Spoiled, verdict.Verdict{
			Index: s.act.Index,
			ID:    s.act.ID,
			Class: verdict.Unauthorized,
			Fault: rules.Unsigned,
		})
	}
	return s.apply(s.txn, &m)
}

// An applier applies everyday moves to a state.
type applier struct {
	composer
	txn      *state.Txn
	editor   rules.Editor
	allowAll allowAll
}

// apply applies m, which has just been composed.
func (a *applier) apply(txn *state.Txn, m *move) error {
	if m.kind > movePlot {
		return applyClean(txn, &a.act)
	}
	if len(txn.Expired(rules.Period(a.act.Index))) > 0 {
		prune(txn, m.at)
	}
	if m.kind == moveSpoiled {
		return nil
	}
	a.allowAll.Reader = txn
	rec, outcome := a.editor.Write(&a.allowAll, &a.act, &a.record, txn.Record(a.record.Name))
	txn.PutRecord(a.record.Name, rec)
	return outcome.Err()
}

func appendDocuments(pack []document.Document, at moment, documents []entry.Document) []document.Document {
	for _, d := range documents {
		pack = append(pack, document.Document{Key: document.Key{Index: at.index(), Hash: d.Hash()}, Data: d})
	}
	return pack
}

// A tail is what follows the last fully cosigned checkpoint on the replicas.
type tail struct {
	Entries   [][]byte
	Documents []document.Document
}

// writeTail goes on from the end of the last slice.
func (s *sliceWriter) writeTail() (tail, error) {
	var t tail
	for _, st := range s.plot.tail {
		if err := st.corrupt(s.txn); err != nil {
			return t, fmt.Errorf("in the tail: %w", err)
		}
		t.Entries = append(t.Entries, st.bytes, entry.Seal(s.txn.Root()))
		t.Documents = appendDocuments(t.Documents, st.at, st.documents)
	}
	return t, nil
}
