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

	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/witness/gate"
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
}

// Holds stores the list that req offers, if that is the latest, and says which edition the witness keeps.
// A fence does not stop it, since an upkeep may follow, and neither does the survey at a start.
func (s *Store) Holds(req gate.HoldsRequest) (gate.HoldsReply, error) {
	h := &s.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	chain := s.Chain()
	if h.chain != chain {
		list, err := s.readHolds(chain)
		if err != nil {
			return gate.HoldsReply{}, err
		}
		h.chain, h.list = chain, list
	}
	if offer := req.Offer; offer != nil && (h.list == nil || h.list.Less(offer.Edition)) {
		if err := s.writeHolds(chain, offer); err != nil {
			return gate.HoldsReply{}, err
		}
		h.list = offer
	}
	return req.Reply(chain, h.list, s.key), nil
}

// readHolds treats a damaged file as an old disk: the leader offers the list again.
func (s *Store) readHolds(chain *trust.Chain) (*gate.HoldList, error) {
	file, err := os.ReadFile(filepath.Join(s.dir, holdsFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	list := new(gate.HoldList)
	if good := json.Unmarshal(bytes.TrimPrefix(file, holdsStamp), list) == nil && list.Check(chain) == nil; !good {
		list = nil
	}
	return list, nil
}

// writeHolds needs s.holds.mu.
func (s *Store) writeHolds(chain *trust.Chain, list *gate.HoldList) error {
	if now := chain.Current().Number; list.Epoch != now { // an earlier epoch's log key may have been retired for a reason
		return &gate.Refusal{Status: http.StatusConflict, Reason: fmt.Sprintf("this witness is in epoch %d", now), At: now}
	}
	if err := list.Check(chain); err != nil {
		return gate.Refuse(http.StatusForbidden, "%v", err)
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
	return json.Marshal(reply)
}
