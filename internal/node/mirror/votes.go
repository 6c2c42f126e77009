package mirror

import (
	"errors"
	"net/http"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

const (
	addVotesPath     = "/add-votes"
	statusNeedsVotes = http.StatusTooEarly
	// keepsAnother is in the reason for that status if the entries were not stored. Leaders look for these words.
	keepsAnother = "another round is kept"
)

// errVotesKept answers votes that came before their checkpoint or its entries.
var errVotesKept = gate.Refuse(http.StatusAccepted, "the votes are kept: send the checkpoint and its entries")

// verifiers remember the witnesses' keys from round to round.
var verifiers = sync.Pool{New: func() any { return batch.New() }}

// checkVotes is e.CheckVotes, with one sum for all the signatures.
func checkVotes(e *trust.Epoch, s *checkpoint.Signed) error {
	v := verifiers.Get().(*batch.Verifier)
	defer verifiers.Put(v)
	return e.CheckVotesWith(s, v)
}

// addVotes takes a quorum's votes, from anyone. It cosigns their checkpoint if that is pending and
// the log holds it. Otherwise the upload of its entries will.
func (m *Mirror) addVotes(s *checkpoint.Signed) (checkpoint.Signature, error) {
	var none checkpoint.Signature
	e, known, err := m.votingEpoch(s)
	if err != nil {
		return none, err
	}
	if !known { // Anyone can send junk, so it is checked without the lock.
		if err := checkVotes(e, s); err != nil {
			return none, gate.Refuse(http.StatusForbidden, "%v", err)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.writable(s.Origin); err != nil {
		return none, err
	}
	m.notes.Vote(s.Tree)
	for _, target := range m.pending.preferred() {
		if target.Signed.Tree == s.Tree && m.holds(s.Tree) {
			line, err := m.cosignHeld(target)
			if _, overtaken := errors.AsType[*progress](err); overtaken {
				break
			}
			return line, err
		}
	}
	return none, errVotesKept
}

// votingEpoch returns the open epoch if s is of it, and whether the mirror needs no more votes for s.
func (m *Mirror) votingEpoch(s *checkpoint.Signed) (e *trust.Epoch, known bool, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.writable(s.Origin); err != nil {
		return nil, false, err
	}
	return m.epoch, m.notes.Voted(m.store.State().Last, s.Tree), nil
}

func needsVotes(t checkpoint.Tree) error {
	return gate.Refuse(statusNeedsVotes, "send a quorum of witnesses' votes for size %d to %s", t.Size, addVotesPath)
}
