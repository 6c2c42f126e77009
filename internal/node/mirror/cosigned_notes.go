package mirror

import (
	"net/http"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/mirror/proof"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// checkWitnessed checks that a quorum of e's witnesses cosigned s.
func checkWitnessed(e *trust.Epoch, s *checkpoint.Signed) (proof.Note, error) {
	tally, err := e.Tally(s)
	if err != nil {
		return proof.Note{}, gate.Refuse(http.StatusForbidden, "%v", err)
	}
	if !tally.Witnessed {
		return proof.Note{}, gate.Refuse(http.StatusForbidden, "%d witnesses cosigned the checkpoint, and %d must", len(tally.Witnesses), e.Config.Witnesses.Quorum)
	}
	return proof.Note{Signed: tally.Note, Full: tally.Full}, nil
}

// keep makes a note durable, after the entries that it covers.
func (m *Mirror) keep(n proof.Note) error {
	if n.Full {
		return m.archive.PutCheckpoint(n.Bytes())
	}
	return m.archive.PutWitnessed(n.Bytes())
}

// loadNotes starts the proofs of chain's newest epoch from those on disk. The
// leader sends again any that is lost.
func (m *Mirror) loadNotes(chain *trust.Chain) {
	for _, r := range chain.Records(0) {
		if r.Kind == trust.Upkeep {
			m.notes.Upkeep(r.Head)
		} else {
			m.notes = proof.New(r.Head)
		}
	}
	var saved uint64
	for _, file := range [][]byte{m.archive.Checkpoint(), archive.ReadWitnessed(m.config.Dir)} {
		e, n, ok := readNote(chain, file)
		if !ok || givenUp(chain, e, n.Tree) {
			continue
		}
		if n.Full && m.holds(n.Tree) {
			saved = max(saved, n.Size)
		}
		if continues(m.epoch, chain, e, n.Tree) {
			_ = m.notes.Show(n, m.holds, func(proof.Note) error { return nil }) // It is kept already.
		}
	}
	m.saved.Store(saved)
	m.markSaved()
}

// readNote returns a stored note and its epoch, unless it is absent or damaged.
func readNote(chain *trust.Chain, file []byte) (e *trust.Epoch, n proof.Note, ok bool) {
	s, err := checkpoint.Parse(file)
	if err != nil {
		return nil, n, false
	}
	if e, err = chain.EpochOf(s.Origin); err != nil {
		return nil, n, false
	}
	n, err = checkWitnessed(e, s)
	return e, n, err == nil
}

// givenUp reports whether a recovery after epoch e may have left part of t behind.
// A record names the ends of the branches that it gives up, and not where they part.
func givenUp(chain *trust.Chain, e *trust.Epoch, t checkpoint.Tree) bool {
	return slices.ContainsFunc(chain.Records(e.Number), func(r *trust.Record) bool {
		return r.Kind == trust.Recovery && (len(r.Abandoned) > 0 || r.Head.Size < t.Size)
	})
}

// continues reports whether a note of epoch e, for the tree t, still speaks for the
// open epoch: only upkeeps came between, and their heads have room for it.
func continues(open *trust.Epoch, chain *trust.Chain, e *trust.Epoch, t checkpoint.Tree) bool {
	return e.Number <= open.Number && !slices.ContainsFunc(chain.Records(e.Number), func(r *trust.Record) bool {
		return r.Kind != trust.Upkeep || r.Head.Size < t.Size
	})
}

// addCosigned stores a checkpoint that the witnesses cosigned, if it is news. After
// an upkeep, one of an earlier epoch tells how much of the head is saved.
func (m *Mirror) addCosigned(s *checkpoint.Signed) error {
	e, err := m.epochOfNews(s)
	if err != nil {
		return err
	}
	if e == nil {
		m.freshen(s)
		return nil
	}
	n, err := checkWitnessed(e, s) // The next round's votes and entries must not wait for this.
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.followEpoch(); err != nil {
		return err
	}
	if chain := m.store.Chain(); chain.Epoch(e.Number).Digest != e.Digest || !continues(m.epoch, chain, e, s.Tree) {
		return nil // A record came meanwhile.
	}
	// Whatever the mirror has not cosigned in this epoch may be a dead branch, which the
	// leader is about to replace. A note that reaches into that waits for its entries.
	g := m.store.State()
	if e.Number == m.epoch.Number && hasCosigned(g) && s.Size <= min(g.Last.Size, m.archive.Log.Size()) && !m.holds(s.Tree) {
		return gate.Refuse(http.StatusUnprocessableEntity, "the checkpoint of size %d is of another branch than the entries held", s.Size)
	}
	if err := m.notes.Show(n, m.holds, m.keep); err != nil {
		return err
	}
	m.markSaved()
	return nil
}

// epochOfNews returns the epoch of s, unless s says no more than the mirror's newest fully cosigned checkpoint.
func (m *Mirror) epochOfNews(s *checkpoint.Signed) (*trust.Epoch, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.followEpoch(); err != nil {
		return nil, err
	}
	chain := m.store.Chain()
	e, err := chain.EpochOf(s.Origin)
	if err != nil {
		return nil, gate.Refuse(http.StatusNotFound, "%v", err)
	}
	if !continues(m.epoch, chain, e, s.Tree) || s.Size <= m.notes.Full.Size {
		return nil, nil
	}
	return e, nil
}

// checkProof refuses to cosign next until the mirror has been shown a recovery's verdicts, and all that package proof wants.
func (m *Mirror) checkProof(last, next checkpoint.Tree) error {
	if err := m.notes.Review(m.holds, m.keep); err != nil {
		return err
	}
	if err := m.checkVerdicts(next); err != nil { // before the votes, since they may take long to send
		return err
	}
	switch m.notes.ToCosign(last, next) {
	case proof.Saved:
		return gate.Refuse(statusNeedsPrevious, "some entries came without their documents: send a fully cosigned checkpoint that holds them to %s first", addCosignedPath)
	case proof.Votes:
		return needsVotes(next)
	default:
		return nil
	}
}

// freshen shows s if it is the stored checkpoint, fully cosigned at a later time.
// Anyone can send it, so it is verified without the lock, and only its good lines are kept.
func (m *Mirror) freshen(s *checkpoint.Signed) {
	e, err := m.store.Chain().EpochOf(s.Origin)
	if err != nil || !m.isFresher(e, s) {
		return
	}
	tally, err := e.Tally(s)
	if err != nil || !tally.Full || len(tally.Bad) > 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isFresher(e, tally.Note) { // The next checkpoint may have come meanwhile.
		m.archive.Freshen(tally.Note.Bytes())
	}
}

func (m *Mirror) isFresher(e *trust.Epoch, s *checkpoint.Signed) bool {
	held, err := checkpoint.Parse(m.archive.Checkpoint())
	return err == nil && held.Checkpoint == s.Checkpoint && e.ClaimedTime(s).After(e.ClaimedTime(held))
}

// markSaved raises m.saved to the newest fully cosigned checkpoint, once the log holds that.
func (m *Mirror) markSaved() {
	if m.notes.Full.Size > m.saved.Load() && m.holds(m.notes.Full) {
		m.saved.Store(m.notes.Full.Size)
		m.archive.NoteSaved()
	}
}
