package history

import (
	"context"
	"errors"
	"fmt"
	"os"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// timeline returns a world that has only the history's chain and clocks. Founding it again would
// take a whole state, and would give another record if an earlier release wrote the history.
func (d Dir) timeline(e *Expected) (*world, error) {
	attack, unknown := findAttack(e.Attack)
	file, unread := os.ReadFile(d.Trust())
	if err := errors.Join(unknown, unread); err != nil {
		return nil, err
	}
	chain, err := trust.Parse(file)
	if err != nil {
		return nil, err
	}
	w := &world{Options: e.Options, chain: chain, shape: attack.shape(new(newRandom(e.Seed, streamShape, 0)))}
	w.schedule(0)
	w.schedule(e.Head.Size - w.end.size) // the entries before the first batch
	return w, nil
}

// WritePast writes into an empty directory the witnesses, the mirrors and the first
// replica as they were so many changes before the end. The copies share their whole
// segments with the history's.
func (d Dir) WritePast(ctx context.Context, into Dir, e *Expected, changesAgo uint64) (err error) {
	if changesAgo >= e.Changes {
		return fmt.Errorf("the history has only %d changes, so there is nothing to audit %d changes before its end: name fewer", e.Changes, changesAgo)
	}
	w, err := d.timeline(e)
	if err != nil {
		return err
	}
	clock := w.start
	clock.seek(e.Changes - changesAgo)
	clock.finishBatch()

	s := &scene{world: w, dir: into}
	if err := archive.Clone(d.Copy(Name("mirror", 0)), into.master()); err != nil {
		return err
	}
	s.master, err = archive.Open(into.master(), archive.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.master.Close(), os.RemoveAll(into.master())) }()
	if err := s.writeWitnesses(ctx, w.retainedUpTo(clock)); err != nil {
		return err
	}
	for _, name := range []string{Name("replica", 0), Name("mirror", 0)} {
		if err := archive.Clone(d.Copy(name), into.Copy(name)); err != nil {
			return err
		}
		if err := s.cutBack(name, clock); err != nil {
			return err
		}
	}
	for i := 1; i < Mirrors; i++ {
		if err := archive.Clone(into.Copy(Name("mirror", 0)), into.Copy(Name("mirror", i))); err != nil {
			return err
		}
	}
	// Each filter names its chunk's hash, and those of later chunks are never read.
	if err := d.LinkIndex(into.indexedCopy()); err != nil {
		return err
	}
	return durable.WriteFile(into.Trust(), w.chain.Marshal(), 0o644)
}

// cutBack makes a copy what it was when the batch before the clock had been cosigned.
func (s *scene) cutBack(name string, clock cadence) error {
	signed, err := s.cosigned(clock.size, s.sealTime(clock.batches))
	if err != nil {
		return err
	}
	return s.change(name, func(a *archive.Archive) error {
		return errors.Join(a.Log.Truncate(clock.size), a.Documents.Truncate(clock.size), a.PutCheckpoint(signed.Bytes()))
	})
}
