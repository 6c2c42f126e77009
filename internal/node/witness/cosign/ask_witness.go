package cosign

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign/tally"
	"meridian.example/cadastre/internal/node/witness/gate"
)

var (
	errSlow    = errors.New("it is slow")
	errEvasive = fmt.Errorf("it named a different size on each of %d calls", maxCalls)
)

// askVoter gets from a witness that votes whatever the round still wants of it.
func (a *asker) askVoter(ctx context.Context, r *Round, l lane) error {
	c := a.collector
	var need []uint64
	opened := false
	for range maxCalls {
		wants, asked := a.wants(r), time.Now()
		if l == cosigning && isClosed(r.superseded) { // the next round's vote may overtake this call
			wants.Vote = false
		}
		if wants == (tally.Wants{}) { // the other lane got it all
			return nil
		}
		req, err := a.advanceRequest(r, wants, need)
		if err != nil {
			return err
		}
		got, err := c.options.Client.Advance(ctx, a.to, c.epoch, req)
		switch {
		case err == nil:
		case ctx.Err() != nil:
			return errSlow
		case gate.StatusOf(err) == http.StatusNotFound && !opened:
			if err := a.openEpoch(ctx); err != nil {
				return err
			}
			opened = true
			continue
		default:
			return err
		}
		a.takeProgress(r, got, asked)
		left := a.wants(r) // which may have grown meanwhile, and is then the other lane's to ask for
		if lacking := wants.Vote && left.Vote || wants.Cosignature && left.Cosignature; !lacking {
			return nil
		}
		if need = got.Need; len(need) == 0 {
			return whyNot(r.Signed.Tree, got)
		}
		a.noteAnswer(l)
	}
	return errEvasive
}

// advanceRequest returns the call that asks for wants. It fails if it cannot give a proof that the witness said it needs.
func (a *asker) advanceRequest(r *Round, wants tally.Wants, need []uint64) (req gate.AdvanceRequest, err error) {
	c := a.collector
	escrow, earlier := read(r, (*tally.Tally).EscrowedNote), r.earlierEscrow()
	a.mu.Lock()
	if escrow == nil && earlier != nil && !a.whereabouts.HasCosigned(earlier.Size) {
		escrow = earlier
	}
	if before := r.before.Load(); before != nil { // an earlier leader may have shown it
		a.whereabouts.Sent(before.Signed.Size)
	}
	sizes, term := a.whereabouts.Below(r.Signed.Size), a.term
	if escrow != nil {
		a.whereabouts.Sent(escrow.Size)
	}
	a.whereabouts.Sent(r.Signed.Size)
	a.mu.Unlock()

	if before := r.before.Load(); escrow == nil && (before == nil || !a.wants(before).Cosignature) {
		req.Held = earlier
	}
	step := func(note *checkpoint.Signed) *gate.Step {
		s := &gate.Step{Note: note}
		for _, old := range slices.Backward(sizes) {
			if old >= note.Size || len(s.Proofs) == gate.MaxProofs {
				continue
			}
			if hashes, failure := r.proof(old, note.Size, c.options.Prove); failure == nil {
				s.Proofs = append(s.Proofs, gate.Proof{From: old, Hashes: hashes})
			} else if slices.Contains(need, old) { // the others are guesses
				err = failure
			}
		}
		return r.share(s)
	}
	if escrow != nil {
		req.Escrowed = step(escrow)
		if escrow.Size < r.Signed.Size && !slices.Contains(sizes, escrow.Size) { // where the first step leaves it
			sizes = append(sizes, escrow.Size)
		}
	}
	if wants.Vote {
		req.Vote = step(r.Signed)
		if term != 0 {
			req.Term = gate.NewVoteTerm(term, r.Signed.Checkpoint, a.to.Key, c.options.LogKey)
		}
	}
	return req, err
}

// takeProgress adds to the round what a witness gave, asked for or not. A new
// leader's first call thus finds out how far the old one got.
func (a *asker) takeProgress(r *Round, got gate.Progress, asked time.Time) {
	a.mu.Lock()
	a.whereabouts.Heard(got.Last.Size, got.Voted.Size, got.Need)
	a.mu.Unlock()
	if before := r.before.Load(); got.Cosignature != nil && before != nil && got.Last == before.Signed.Tree {
		before.note(func(t *tally.Tally) { t.Escrow(got.Escrow) })
		a.take(before, *got.Cosignature, asked)
	}
	if got.Cosignature != nil && got.Last == r.Signed.Tree {
		a.take(r, *got.Cosignature, asked)
	}
	r.note(func(t *tally.Tally) {
		t.Escrow(got.Escrow)
		if got.Vote != nil {
			t.Vote(*got.Vote)
		}
	})
}

// whyNot says why a witness that lacked no proof did not take tree.
func whyNot(tree checkpoint.Tree, got gate.Progress) error {
	switch {
	case got.Last.Size > tree.Size:
		return ahead(got.Last.Size)
	case got.Voted.Size > tree.Size:
		return fmt.Errorf("%w: it voted for a round of size %d, and votes again once the log has reached that size", errAhead, got.Voted.Size)
	}
	return errors.New(cmp.Or(got.Refused, "its reply lacks a good vote or cosignature"))
}

func ahead(size uint64) error {
	return fmt.Errorf("%w, of size %d: it lies, the replicas have lost a round, or someone else has the log key", errAhead, size)
}

// askWitness gets a cosignature from a witness that does not vote, by the one call of tlog-witness.
func (a *asker) askWitness(ctx context.Context, r *Round) error {
	c, asked := a.collector, time.Now()
	opened := false
	if a.size == 0 || a.size > r.Signed.Size {
		// A new leader starts with a checkpoint that most witnesses already have.
		a.size = r.Signed.Size
	}
	for range maxCalls {
		proof, err := r.proof(a.size, r.Signed.Size, c.options.Prove)
		if err != nil {
			a.size = 0
			return err
		}
		line, err := c.options.Client.AddCheckpoint(ctx, a.to, gate.Request{Old: a.size, Proof: proof, Signed: r.Signed, Term: a.signedTerm()})
		at, conflict := gate.AtOf(err, http.StatusConflict)
		switch {
		case err == nil:
			a.size = r.Signed.Size
			a.take(r, line, asked)
			return nil
		case ctx.Err() != nil:
			a.size = r.Signed.Size // it has most likely stored it; a wrong guess costs one 409
			return errSlow
		case conflict && at > r.Signed.Size:
			return ahead(at)
		case conflict:
			a.size = at
			a.noteAnswer(cosigning)
		case gate.StatusOf(err) == http.StatusNotFound && !opened && !a.to.Stock:
			if err := a.openEpoch(ctx); err != nil {
				return err
			}
			a.size, opened = c.epoch.Record.Head.Size, true
		default:
			return err
		}
	}
	return errEvasive
}

func (a *asker) openEpoch(ctx context.Context) error {
	c := a.collector
	if err := c.options.Client.OpenEpoch(ctx, a.to, c.chain); err != nil {
		return fmt.Errorf("opening epoch %d: %w", c.epoch.Number, err)
	}
	return nil
}

func (a *asker) noteAnswer(l lane) {
	a.collector.health.update(a.index, func(s *Signer) { s.tries[l].answered = true })
}
