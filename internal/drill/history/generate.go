package history

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/memory"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/progress"
)

// A scene is a history as it is being laid out on disk.
type scene struct {
	*world
	dir      Dir
	log      *progress.Log
	dice     random
	skeleton logstore.Skeleton
	tail     tail
	// master is the true log, open until every copy has been made from it.
	master   *archive.Archive
	expected *Expected
}

// Generate writes a history into dir, which must be empty or hold an earlier
// one, and returns what a recovery must find in it.
func Generate(ctx context.Context, dir Dir, o Options, log *progress.Log) (*Expected, error) {
	w, err := newWorld(o)
	if err != nil {
		return nil, err
	}
	// Each scribe holds a whole state, of about 420 bytes a place, and the collector needs room.
	perWorker := uint64(len(w.layout.places))*560 + 64<<20
	return generate(ctx, dir, w, max(1, min(runtime.GOMAXPROCS(0), int(memory.Allowed()*3/4/perWorker))), log)
}

func generate(ctx context.Context, dir Dir, w *world, workers int, log *progress.Log) (*Expected, error) {
	if err := dir.prepare(w.diskNeeded()); err != nil {
		return nil, err
	}
	s := &scene{world: w, dir: dir, log: log, dice: newRandom(w.Seed, streamDamage, 0), expected: newExpected(w)}
	if err := s.writeLog(ctx, workers); err != nil {
		return nil, err
	}
	if err := s.distribute(ctx); err != nil {
		return nil, err
	}
	if err := durable.WriteFile(dir.Trust(), w.chain.Marshal(), 0o644); err != nil {
		return nil, err
	}
	return s.expected, s.expected.save(dir)
}

// diskNeeded is a little more than the log, the documents, the witnesses' disks
// and the states that a recovery adds.
func (w *world) diskNeeded() uint64 {
	perChange := uint64(112)
	if w.Attack != Standard {
		perChange = 175 // rewritten copies, or longer changes
	}
	return w.Changes*perChange + uint64(len(w.layout.places))*700 + 400<<20
}

// writeLog writes the true archive, and the expected state.
func (s *scene) writeLog(ctx context.Context, workers int) error {
	if err := archive.Create(s.dir.master()); err != nil {
		return err
	}
	s.skeleton.Chunks = make([]merkle.Hash, s.end.size/segment.ChunkSize)
	slices := cutSlices(s.end.size, workers)
	meter := s.log.Meter("writing the log", s.end.size)
	defer meter.Stop()

	group, ctx := errgroup.WithContext(ctx)
	ready := make(chan *slice, workers)
	group.Go(func() error {
		scout := &scout{planner: newPlanner(s.world)}
		if err := scout.run(ctx, slices, ready); err != nil {
			return err
		}
		return s.conclude(scout)
	})
	for range workers {
		group.Go(func() (err error) {
			for job := range ready {
				writer := &scribe{dir: s.dir.master(), skeleton: &s.skeleton, meter: meter}
				if err = writer.begin(job); err == nil {
					err = writer.writeSlice(ctx, job)
				}
				if err == nil && job.end == s.end.size {
					s.tail, err = writer.writeTail()
				}
				if err != nil {
					break
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, job := range slices {
		s.expected.addVerdicts(job.spoiled)
	}
	for i, next := range slices[1:] {
		if slices[i].after != next.before {
			return fmt.Errorf("the state restored at entry %d is not the one that the entries before it lead to: the generator is at fault", next.first)
		}
	}
	return archive.WriteSeed(s.dir.master(), archive.Seed{Skeleton: s.skeleton, Records: [][]byte{s.chain.Current().Record.Marshal()}})
}

// conclude records what the scout learned by reaching the end.
func (s *scene) conclude(scout *scout) error {
	s.expected.Census = takeCensus(scout)
	truth, err := restore(scout.planner, (*step).stand)
	if err != nil {
		return fmt.Errorf("in the true state: %w", err)
	}
	return durable.Stream(s.dir.state(), 0o644, truth.Commit().WriteSnapshot)
}
