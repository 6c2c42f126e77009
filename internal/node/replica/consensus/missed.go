package consensus

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

// Only the leader sends the log, and a node that missed a replacement refuses the new
// replica's key. If that one leads, the node has to hear of it from the peers that it knows.

const (
	replacedPath     = "/raft/replaced"
	askReplacedEvery = time.Second
)

// appliedReplacements are all those that a node's log has committed, up to a position.
type appliedReplacements struct {
	At   position      `json:"at"`
	List []replacement `json:"list"`
}

func (s *session) replacementsMade() appliedReplacements {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.replaced
}

func (s *session) serveReplaced(w http.ResponseWriter, _ *http.Request, _, _ uint64) {
	_ = json.NewEncoder(w).Encode(s.replacementsMade()) // the caller asks again
}

func (s *session) askReplacements(id uint64) (made appliedReplacements, _ error) {
	ctx, cancel := context.WithTimeout(s.ctx, s.Group.Patience(surveyTimeout))
	defer cancel()
	reply, err := s.Group.Client(id).Call(ctx, replacedPath, s.greeting())
	if err != nil {
		return made, err
	}
	err = json.Unmarshal(reply, &made)
	return made, err
}

// seekReplacements asks one peer what it has applied, whenever this node knows no leader.
func (s *session) seekReplacements(id uint64) {
	for sleep.For(s.ctx, askReplacedEvery) {
		s.mu.Lock()
		led := s.raft != nil && s.raft.BasicStatus().Lead != 0
		s.mu.Unlock()
		if led {
			continue
		}
		made, err := s.askReplacements(id)
		if err != nil { // it is down
			continue
		}
		if err := s.takeReplacements(made); err != nil {
			s.end(fatal{err})
		}
	}
}

// takeReplacements repeats a peer's replacements, as the log will once it arrives. A peer that is behind
// this node may speak of a history that was lost, which must lock out nobody. It is heard only if its position
// is in this node's own log, whose entries a start does not apply until a leader says that they are committed.
func (s *session) takeReplacements(made appliedReplacements) error {
	s.mu.Lock()
	lost := made.At.behind(s.log.last()) && !s.log.has(made.At.Index, made.At.Term)
	s.mu.Unlock()
	if lost {
		return nil
	}
	return s.replaceAll(made.List)
}

func (s *session) replaceAll(list []replacement) error {
	for _, r := range list {
		if err := s.Group.Replace(r.Old, r.New); err != nil {
			return err
		}
	}
	return nil
}
