package history

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/trust"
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

// retainedUpTo is retained for a log that ends at the clock. The witnesses have thinned their checkpoints as at the end.
func (w *world) retainedUpTo(clock cadence) []shownCheckpoint {
	earlier := slices.DeleteFunc(w.retained(), func(c shownCheckpoint) bool { return c.size >= clock.size })
	return append(earlier, shownCheckpoint{size: clock.size, at: w.sealTime(clock.batches)})
}

// request makes the log's request that a witness at old sign size.
func (w *world) request(signer *checkpoint.Signer, log merkle.Tree, old, size uint64) (gate.Request, error) {
	root, err := merkle.Root(log, size)
	if err != nil {
		return gate.Request{}, err
	}
	proof, err := merkle.ProveConsistency(log, old, size)
	return gate.Request{Old: old, Proof: proof, Signed: signer.Sign(checkpoint.Tree{Size: size, Root: root})}, err
}

// escrowSigners returns the mirrors whose cosignatures a witness needs first. The old kind of epoch has none.
func (w *world) escrowSigners() (signers []*checkpoint.Signer) {
	if e := w.chain.Current(); e.Escrows() {
		for _, m := range e.Config.Mirrors.Members[:e.Config.Mirrors.Quorum] {
			signers = append(signers, checkpoint.NewSigner(m.Name, w.Key(m.Name)))
		}
	}
	return signers
}

func withCosignatures(note *checkpoint.Signed, at time.Time, signers []*checkpoint.Signer) *checkpoint.Signed {
	for _, signer := range signers {
		note = note.With(signer.Cosign(note.Checkpoint, at))
	}
	return note
}

// atStore opens the real store on one witness's or mirror's disk.
func (s *scene) atStore(name string, do func(*witness.Store) error) error {
	store, err := witness.OpenSimulated(s.dir.Disk(name), s.Key(name), s.chain)
	if err != nil {
		return err
	}
	if err := errors.Join(do(store), store.Close()); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// show has one witness or mirror cosign checkpoints.
func (s *scene) show(name string, list []shownCheckpoint) error {
	return s.atStore(name, func(store *witness.Store) error {
		for _, c := range list {
			approval, err := store.Check(c.request, nil)
			if err == nil {
				_, err = store.Commit(approval, c.at)
			}
			if err != nil {
				return fmt.Errorf("refused the checkpoint of size %d: %w", c.size, err)
			}
		}
		return nil
	})
}

// cosign has witnesses and mirrors that are at old cosign size, at the end of the history.
func (s *scene) cosign(names []string, log merkle.Tree, old, size uint64) error {
	request, err := s.request(s.logSigner(), log, old, size)
	if err != nil {
		return err
	}
	request.Signed = withCosignatures(request.Signed, endOfHistory, s.escrowSigners())
	for _, name := range names {
		err = errors.Join(err, s.show(name, []shownCheckpoint{{size, endOfHistory, request}}))
	}
	return err
}

// propose takes witnesses from the first of the sizes through the others, as far as the log key
// alone can: they vote for each, or in an epoch of the old kind cosign it.
func (s *scene) propose(witnesses []int, log merkle.Tree, sizes ...uint64) (err error) {
	var requests []gate.Request
	for i, size := range sizes[1:] {
		request, err := s.request(s.logSigner(), log, sizes[i], size)
		if err != nil {
			return err
		}
		requests = append(requests, request)
	}
	for _, name := range names("witness", witnesses) {
		err = errors.Join(err, s.atStore(name, func(store *witness.Store) (err error) {
			for _, request := range requests {
				err = errors.Join(err, s.proposeTo(store, request))
			}
			return err
		}))
	}
	return err
}

func (s *scene) proposeTo(store *witness.Store, r gate.Request) error {
	at := endOfHistory.Add(time.Minute)
	if s.OldKind {
		_, err := store.Add(r, at)
		return err
	}
	reply, err := store.Advance(gate.AdvanceRequest{
		Vote: &gate.Step{Note: r.Signed, Proofs: []gate.Proof{{From: r.Old, Hashes: r.Proof}}},
		Term: gate.NewVoteTerm(1, r.Signed.Checkpoint, store.State().Key, s.Key(LogKey)),
	}, at)
	if err == nil && (reply.Voted == nil || reply.Voted.Tree != r.Signed.Tree) {
		err = fmt.Errorf("did not vote for size %d: %s", r.Signed.Size, reply.Refused)
	}
	return err
}

// writeWitnesses fills one witness's disk and one mirror's, and copies them, since
// a disk holds nothing that depends on its owner's key.
func (s *scene) writeWitnesses(ctx context.Context, list []shownCheckpoint) error {
	signer, mirrors := s.logSigner(), s.escrowSigners()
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
			if err == nil {
				list[i].request.Signed = withCosignatures(list[i].request.Signed, list[i].at, mirrors)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	config := s.chain.Current().Config
	for _, alike := range [][]trust.Cosigner{config.Witnesses.Members, config.Mirrors.Members} {
		group.Go(func() error {
			err := s.show(alike[0].Name, list)
			for i := 1; i < len(alike) && err == nil; i++ {
				err = os.CopyFS(s.dir.Disk(alike[i].Name), os.DirFS(s.dir.Disk(alike[0].Name)))
			}
			return err
		})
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
	order := s.shuffled(len(group.Members))
	if s.Attack != LyingWitnesses {
		s.expected.Down = order[:usuallyDown(len(order))]
		return nil
	}
	spare := len(order) - group.Quorum
	liars := min(group.Liars(), spare-1)
	ahead := min(s.dice.between(2, 4), spare-liars)
	s.expected.Liars, s.expected.Down = order[:liars], order[liars+ahead:spare]
	for _, n := range order[liars : liars+ahead] {
		seen := s.end.size + 2*uint64(s.dice.between(1, len(s.plot.tail)))
		if err := s.propose([]int{n}, log, s.end.size, seen); err != nil {
			return err
		}
	}
	return nil
}

// usuallyDown is 12 of 40.
func usuallyDown(witnesses int) int { return witnesses * 3 / 10 }

func (s *scene) shuffled(n int) []int {
	order := make([]int, n)
	for i := range order {
		order[i] = i
	}
	s.dice.shuffle(n, func(i, j int) { order[i], order[j] = order[j], order[i] })
	return order
}
