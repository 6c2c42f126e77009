package history

import (
	"context"
	"fmt"
	"maps"
	"runtime"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A scene is a history as it is being laid out on disk.
type scene struct {
	*world
	dir  Dir
	log  *progress.Log
	dice random
	tail tail
	// master is the true log, open until every copy has been made from it. If the
	// history is spread over machines, it has only this machine's segments.
	master   *archive.Archive
	spread   bool
	nodes    nodes
	expected *Expected
}

func newScene(w *world, dir Dir, log *progress.Log) *scene {
	return &scene{world: w, dir: dir, log: log, dice: newRandom(w.Seed, streamDamage, 0), expected: newExpected(w)}
}

// Generate writes a history into dir, which must be empty or hold an earlier
// one, and returns what a recovery must find in it.
func Generate(ctx context.Context, dir Dir, o Options, log *progress.Log) (*Expected, error) {
	w, err := newWorld(o)
	if err != nil {
		return nil, err
	}
	if err := dir.prepare(w.diskNeeded(1)); err != nil {
		return nil, err
	}
	s := newScene(w, dir, log)
	if err := s.writeLog(ctx); err != nil {
		return nil, err
	}
	return s.finish(ctx)
}

// finish makes everything else from the true archive.
func (s *scene) finish(ctx context.Context) (*Expected, error) {
	if err := s.distribute(ctx); err != nil {
		return nil, err
	}
	if err := durable.WriteFile(s.dir.Trust(), s.chain.Marshal(), 0o644); err != nil {
		return nil, err
	}
	return s.expected, s.expected.save(s.dir)
}

// diskNeeded is a little more than one of so many parts of the log and the documents,
// the witnesses' disks, and the states that a recovery adds.
func (w *world) diskNeeded(parts int) uint64 {
	perChange := uint64(112)
	if w.Attack == everyChunkDamaged {
		perChange *= 3 // the true log, and two damaged ones
	} else if w.Attack != Standard && w.Attack != Board {
		perChange = 175 // rewritten copies, or longer changes
	}
	if w.Records > 0 && (w.Attack == Standard || w.Attack == StolenKeys || w.Attack == Board) {
		perChange = 125
	}
	// Altering a document gives the replicas and backups a pack of their own.
	altered := 3 * w.documentBytes(min(w.Changes, segment.Size))
	return altered + (w.Changes*perChange+w.documentBytes(w.Changes))/uint64(parts) + uint64(len(w.layout.places))*900 + 400<<20
}

// writeLog writes the whole true archive, and the expected state.
func (s *scene) writeLog(ctx context.Context) error {
	whole, err := s.writePart(ctx, Part{1, 1})
	if err != nil {
		return err
	}
	return s.assemble([]*summary{whole})
}

// workers is how many writers fit. Unless they share an imported state, each holds a whole one,
// of about 420 bytes a place and 300 a removed key, and the collector needs room.
func (w *world) workers() int {
	var removed uint64
	if w.shape.resale {
		removed = w.Changes / 20
	} else if w.shape.keyLife > 0 {
		removed = w.Changes / uint64(w.shape.keyLife+2)
	}
	if w.Records > 0 {
		return min(runtime.GOMAXPROCS(0), sharingWriters)
	}
	perWorker := uint64(len(w.layout.places))*560 + removed*400 + 64<<20 + w.documentBytes(segment.Size)*2
	return max(1, min(runtime.GOMAXPROCS(0), int(memory.Allowed()*3/4/perWorker)))
}

// writePart writes the segments, hints and documents of a part of the log. The last
// part also writes the expected state.
func (s *scene) writePart(ctx context.Context, part Part) (*summary, error) {
	if err := archive.Create(s.dir.master()); err != nil {
		return nil, err
	}
	first, end := part.entries(s.end.size)
	workers := s.workers()
	sum := &summary{Options: s.Options, Part: part}
	slices, ahead := cutSlices(first, end, workers), workers
	if s.Records > 0 {
		slices, ahead = cutSegments(first, end), 0
	}
	witnessed := s.retainedSizes()
	meter := s.log.Meter("writing the log", end-first)
	defer meter.Stop()

	group, ctx := errgroup.WithContext(ctx)
	ready := make(chan *slice, ahead)
	group.Go(func() error {
		prepass := newPrepass(s.world)
		if err := prepass.run(ctx, slices, ready); err != nil || end < s.end.size {
			return err
		}
		prepass.advance(end)
		sum.Census = takeCensus(prepass)
		return s.writeTrueState(prepass)
	})
	for range workers {
		group.Go(func() error {
			for job := range ready {
				writer := &sliceWriter{dir: s.dir.master(), sealedState: s.dir.sealedState(), witnessed: witnessed, meter: meter}
				if err := writer.writeSlice(ctx, job); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, job := range slices {
		sum.Slices = append(sum.Slices, job.written)
	}
	return sum, nil
}

// writeTrueState needs a prepass that has reached the end.
func (s *scene) writeTrueState(prepass *prepass) error {
	truth, err := prepass.trueState()
	if err != nil {
		return fmt.Errorf("in the true state: %w", err)
	}
	return durable.Stream(s.dir.state(), 0o644, truth.Commit().WriteSnapshot)
}

// assemble gives the true archive its tree, from the summaries of all the parts in order.
func (s *scene) assemble(parts []*summary) error {
	seed := archive.Seed{Records: [][]byte{s.chain.Current().Record.Marshal()}}
	s.nodes = nodes{}
	s.expected.Census = parts[len(parts)-1].Census
	var last *written
	for _, part := range parts {
		for _, next := range part.Slices {
			if last != nil && last.After != next.Before {
				return fmt.Errorf("the state restored at entry %d is not the one that the entries before it lead to: the generator is at fault",
					len(seed.Chunks)*segment.ChunkSize)
			}
			seed.Chunks = append(seed.Chunks, next.Chunks...)
			last = next
			s.expected.addVerdicts(next.Spoiled)
			maps.Copy(s.nodes, next.Nodes)
		}
	}
	seed.Tail, s.tail = last.Rest, last.Tail
	return archive.WriteSeed(s.dir.master(), seed)
}
