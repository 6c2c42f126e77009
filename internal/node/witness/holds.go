package witness

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

const holdsFile = "holds"

var holdsStamp = []byte(durable.Stamp("cadastre holds v1"))

// keptHolds is the file of the operators' holds. It has its own lock, so that no vote waits for its write.
type keptHolds struct {
	mu     sync.Mutex
	closed bool
	chain  *trust.Chain   // under which list was checked
	list   *gate.HoldList // or nil
	former *gate.HoldList // from before chain's last recovery, or nil
}

// Holds stores the list that req offers, if that is the latest, and says which edition the witness keeps.
// A fence does not stop it, since an upkeep may follow, and neither does the survey at a start.
func (s *Store) Holds(req gate.HoldsRequest) (gate.HoldsReply, error) {
	now := s.State()
	kept, err := s.keepHolds(nil)
	// Anyone can send an offer, so it is verified between two turns at the lock.
	if err == nil && outranks(req.Offer, kept) {
		if err = checkOffer(&now, req.Offer); err == nil {
			kept, err = s.keepHolds(req.Offer)
		}
	}
	if err != nil {
		return gate.HoldsReply{}, err
	}
	if req.Former {
		s.holds.mu.Lock()
		kept = s.holds.former
		s.holds.mu.Unlock()
	}
	return req.Reply(now.Chain, kept, s.key), nil
}

func outranks(offer, kept *gate.HoldList) bool {
	return offer != nil && (kept == nil || kept.Less(offer.Edition))
}

func checkOffer(g *gate.Gate, list *gate.HoldList) error {
	if err := checkEpochOf(g, list); err != nil {
		return err
	}
	if err := list.Check(g.Chain); err != nil {
		return gate.Refuse(http.StatusForbidden, "%v", err)
	}
	return nil
}

// checkEpochOf refuses an earlier epoch's list, since that log key may have been retired for a reason. But a
// witness may learn of an upkeep before the list is handed on, so it takes that until the new epoch's first round.
func checkEpochOf(g *gate.Gate, list *gate.HoldList) error {
	e := g.Chain.Current()
	opening := e.Record.Kind == trust.Upkeep && g.Voted == e.Record.Head
	if handedOn := opening && list.Epoch == e.Number-1; list.Epoch != e.Number && !handedOn {
		return &gate.Refusal{Status: http.StatusConflict, Reason: fmt.Sprintf("this witness is in epoch %d", e.Number), At: e.Number}
	}
	return nil
}

// keepHolds returns the witness's list. It first stores a verified offer, if there is one and it is the latest.
func (s *Store) keepHolds(offer *gate.HoldList) (*gate.HoldList, error) {
	h := &s.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	now := s.State()
	if h.chain != now.Chain {
		list, err := s.readHolds()
		if err != nil {
			return nil, err
		}
		h.chain, h.list = now.Chain, nil
		if list != nil && list.Check(now.Chain) == nil {
			h.list = list
		} else if list != nil && list.IsFormer(now.Chain) {
			h.former = list
		}
	}
	if outranks(offer, h.list) {
		if err := s.writeHolds(&now, offer); err != nil {
			return nil, err
		}
		h.list = offer
	}
	return h.list, nil
}

// readHolds returns the stored list, unchecked. A damaged file counts as an old disk: the leader offers the list again.
func (s *Store) readHolds() (*gate.HoldList, error) {
	file, err := os.ReadFile(filepath.Join(s.dir, holdsFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	list := new(gate.HoldList)
	if json.Unmarshal(bytes.TrimPrefix(file, holdsStamp), list) != nil {
		list = nil
	}
	return list, nil
}

// writeHolds needs s.holds.mu.
func (s *Store) writeHolds(g *gate.Gate, list *gate.HoldList) error {
	if err := checkEpochOf(g, list); err != nil { // a record may have come since it was verified
		return err
	}
	if s.holds.closed { // a request that outlived the server; the directory may have a new owner
		return fs.ErrClosed
	}
	file, _ := json.Marshal(list) // none of its types can fail
	return durable.WriteFile(filepath.Join(s.dir, holdsFile), append(bytes.Clone(holdsStamp), file...), 0o644)
}

func (h *keptHolds) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
}

func (w *Witness) holds(rw http.ResponseWriter, r *http.Request) ([]byte, error) {
	body, err := ReadBody(rw, r, gate.MaxHoldMessage)
	if err != nil {
		return nil, err
	}
	var req gate.HoldsRequest
	if err := json.Unmarshal(body, &req); err != nil {
		return nil, gate.Refuse(http.StatusBadRequest, "malformed request: %.300s", err.Error())
	}
	reply, err := w.store.Holds(req)
	if err != nil {
		return nil, err
	}
	rw.Header().Set("Content-Type", "application/json")
	// A leader dates a hold by the time in the body, which no proxy replaces. One of 0.18.0 or earlier reads the header.
	now := w.config.Now()
	reply.Time = now.Unix()
	rw.Header().Set("Date", now.UTC().Format(http.TimeFormat))
	return json.Marshal(reply)
}
