package history

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/witness"
	"meridian.example/cadastre/internal/witness/gate"
)

// The simulated clock runs at a little over three changes a second, which makes
// 600 million of them six years. Every history ends at the same time.
const batchInterval = 1800 * time.Millisecond

var endOfHistory = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// sealTime is when the nth batch was sealed. The founding is batch 0.
func (w *world) sealTime(n uint64) time.Time {
	return endOfHistory.Add(-time.Duration(w.end.batches-n) * batchInterval)
}

// A shownCheckpoint is one checkpoint put before the witnesses.
type shownCheckpoint struct {
	size    uint64
	at      time.Time
	request gate.Request
}

// retained lists the checkpoints that a witness would still hold at the end.
func (w *world) retained() []shownCheckpoint {
	list := []shownCheckpoint{{size: w.start.size, at: w.sealTime(0)}}
	for c, next := w.start, uint64(0); !c.done(); {
		c.finishBatch()
		if c.batches < next && !c.done() {
			continue
		}
		at := w.sealTime(c.batches)
		list = append(list, shownCheckpoint{size: c.size, at: at})
		spacing := witness.Spacing(endOfHistory.Sub(at))
		wait := at.Truncate(spacing).Add(spacing).Sub(at)
		next = c.batches + uint64((wait+batchInterval-1)/batchInterval)
	}
	return list
}

func (w *world) retainedSizes() (sizes []uint64) {
	for _, c := range w.retained() {
		sizes = append(sizes, c.size)
	}
	return sizes
}

// request makes the log's request that a witness at old cosign size.
func (w *world) request(signer *checkpoint.Signer, log merkle.Tree, old, size uint64) (gate.Request, error) {
	root, err := merkle.Root(log, size)
	if err != nil {
		return gate.Request{}, err
	}
	proof, err := merkle.ProveConsistency(log, old, size)
	return gate.Request{Old: old, Proof: proof, Signed: signer.Sign(checkpoint.Tree{Size: size, Root: root})}, err
}

// show puts checkpoints before the real store on one witness's disk.
func (s *scene) show(name string, list []shownCheckpoint) error {
	store, err := witness.OpenSimulated(s.dir.Disk(name), s.Key(name), s.chain)
	if err != nil {
		return err
	}
	for _, c := range list {
		if _, err := store.Add(c.request, c.at); err != nil {
			return errors.Join(fmt.Errorf("%s refused the checkpoint of size %d: %w", name, c.size, err), store.Close())
		}
	}
	return store.Close()
}

// writeWitnesses fills one disk and copies it, since a disk holds nothing that
// depends on its witness's key.
func (s *scene) writeWitnesses(ctx context.Context, list []shownCheckpoint) error {
	signer := s.logSigner()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range list {
		group.Go(func() (err error) {
			old := uint64(0)
			if i > 0 {
				old = list[i-1].size
			}
			if err = ctx.Err(); err == nil {
				list[i].request, err = s.request(signer, s, old, list[i].size)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	cosigners := s.chain.Current().Config.Cosigners()
	if err := s.show(cosigners[0].Name, list); err != nil {
		return err
	}
	for _, c := range cosigners[1:] {
		group.Go(func() error { return os.CopyFS(s.dir.Disk(c.Name), os.DirFS(s.dir.Disk(cosigners[0].Name))) })
	}
	return group.Wait()
}

// cosigned returns the checkpoint of that size, as fully cosigned at a time.
func (s *scene) cosigned(size uint64, at time.Time) (*checkpoint.Signed, error) {
	root, err := s.master.Log.Root(size)
	signed := s.logSigner().Sign(checkpoint.Tree{Size: size, Root: root})
	for _, c := range s.chain.Current().Config.Cosigners() {
		signed = signed.With(checkpoint.NewSigner(c.Name, s.Key(c.Name)).Cosign(signed.Checkpoint, at))
	}
	return signed, err
}

// castWitnesses picks who is down and who lies. Of 40, nine liars leave 31 honest
// witnesses, so at most 6 can be down or ahead of the rest. Those that are ahead
// are shown the tail, which log holds.
func (s *scene) castWitnesses(log *logstore.Log) error {
	group := s.chain.Current().Config.Witnesses
	order := make([]int, len(group.Members))
	for i := range order {
		order[i] = i
	}
	s.dice.shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	if s.Attack != LyingWitnesses {
		s.expected.Down = order[:len(order)*3/10]
		return nil
	}
	spare := len(order) - group.Quorum
	liars := min(group.Liars(), spare-1)
	ahead := min(s.dice.between(2, 4), spare-liars)
	s.expected.Liars, s.expected.Down = order[:liars], order[liars+ahead:spare]
	for _, n := range order[liars : liars+ahead] {
		seen := s.end.size + 2*uint64(s.dice.between(1, len(s.plot.tail)))
		request, err := s.request(s.logSigner(), log, s.end.size, seen)
		if err == nil {
			err = s.show(Name("witness", n), []shownCheckpoint{{seen, endOfHistory.Add(time.Minute), request}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
