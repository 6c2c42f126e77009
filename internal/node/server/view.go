package server

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
)

// A Served is a View with what every reply needs of it worked out once.
type Served struct {
	*View
	Number   checkpoint.Number
	Cosigned time.Time
	signed   *checkpoint.Signed
	number   string               // Number as clients write it
	header   []byte               // the start of every answer
	head     func() *reading.Head // packed when RDAP or WHOIS first needs it
	newestAt atomic.Int64         // a Unix time at which a lookup in steps found it the newest
}

// Receipt returns an answer as a file that verifies offline.
func (v *Served) Receipt(query string, stateProof []byte) *receipt.Receipt {
	return &receipt.Receipt{
		Index: v.Number.Size - 1, Entry: v.Seal, Proof: v.SealProof, Checkpoint: v.signed,
		Records: v.Chain.Records(1)[:v.Epoch-1], Query: query, StateProof: stateProof,
	}
}

// keptHeads is how many recent heads stay on offer. A client asks for a head
// just after the answer that names it, which a cache may have kept for some seconds.
const keptHeads = 128

// heads remembers recent heads. It keeps their states alive only for a step: see caching.go.
type heads struct {
	newest  atomic.Pointer[Served]
	stepped atomic.Pointer[[]*Served] // oldest first
	mu      sync.Mutex
	recent  []encodedHead
}

type encodedHead struct {
	number checkpoint.Number
	json   []byte
}

// Current returns the view to answer from, or an error while there is none.
func (s *Server) Current() (*Served, error) {
	if v := s.heads.newest.Load(); v != nil && v.View == s.backend.View() {
		return v, nil
	}
	s.heads.mu.Lock()
	defer s.heads.mu.Unlock()
	view := s.backend.View()
	if view == nil {
		return nil, s.whyNoView()
	}
	if v := s.heads.newest.Load(); v != nil && v.View == view {
		return v, nil
	}
	return s.heads.add(view, s.originalsAt)
}

func (h *heads) add(view *View, originalsAt func(*Served) reading.Originals) (*Served, error) {
	signed, err := checkpoint.Parse(view.Checkpoint)
	if err != nil {
		return nil, fmt.Errorf("the published checkpoint: %w", err)
	}
	epoch, err := view.Chain.EpochOf(signed.Origin)
	if err != nil {
		return nil, fmt.Errorf("the published checkpoint: %w", err)
	}
	v := &Served{View: view, Number: trust.NumberOf(signed.Checkpoint), Cosigned: epoch.ClaimedTime(signed), signed: signed}
	v.number = v.Number.String()
	v.header = api.AppendAnswerHeader(nil, v.Number, v.Cosigned.Unix())
	v.head = sync.OnceValue(func() *reading.Head {
		head := reading.NewHead(v.Chain.Name(), v.Cosigned, *v.Receipt("", nil), v.State, v.Fence)
		head.Originals = originalsAt(v)
		if v.Alarm != nil {
			head.AddAlarm(v.Alarm.Index)
		}
		return head
	})
	encoded, err := json.Marshal(api.Head{Checkpoint: signed, Seal: view.Seal, SealProof: view.SealProof})
	if err != nil {
		return nil, err
	}
	h.recent = append(h.recent[max(0, len(h.recent)+1-keptHeads):], encodedHead{v.Number, encoded})
	h.keepForSteps(v)
	h.newest.Store(v)
	return v, nil
}

// find returns the most freshly cosigned head with this number, or nil.
func (h *heads) find(number checkpoint.Number) []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, head := range slices.Backward(h.recent) {
		if head.number == number {
			return head.json
		}
	}
	return nil
}

// await returns the first view that is new enough, waiting briefly for one.
func (s *Server) await(enough func(checkpoint.Number) bool) (*Served, error) {
	for waited := time.Duration(0); ; {
		v, err := s.Current()
		if err != nil || enough(v.Number) {
			return v, err
		}
		if v.Alarm != nil {
			return nil, failure(api.CodeBehind, "it stays at checkpoint %s, and a later one was asked for. %s", v.Number, api.AlarmWarning(v.Alarm.Index))
		}
		if waited >= catchUpWait {
			return nil, failure(api.CodeBehind, "this replica has reached only checkpoint %s; ask another", v.Number)
		}
		// The pauses grow, so that waiting for what never comes costs little.
		pause := time.Millisecond + waited/4
		time.Sleep(pause)
		waited += pause
	}
}

// atLeastMin returns a view no older than the checkpoint in the argument "min".
func (s *Server) atLeastMin(ctx *fasthttp.RequestCtx) (*Served, error) {
	// Most clients name the newest checkpoint, which then need not be parsed.
	if v, err := s.Current(); err == nil && string(ctx.QueryArgs().Peek("min")) == v.number {
		return v, nil
	}
	floor, err := numberArg(ctx, "min")
	if err != nil {
		return nil, err
	}
	return s.await(func(n checkpoint.Number) bool { return !n.Less(floor) })
}

// originalsAt reads each original once for a checkpoint, so that no flood of queries reaches the disk.
func (s *Server) originalsAt(v *Served) reading.Originals {
	var reads sync.Map
	return func(stamp entry.Stamp) ([]byte, []checkpoint.Hash) {
		read, _ := reads.LoadOrStore(stamp, sync.OnceValues(func() ([]byte, []checkpoint.Hash) {
			if !notice.IsDraft(v.Chain, stamp) {
				return nil, nil
			}
			logged, err := s.readEntry(v, stamp.Seq)
			if err != nil {
				return nil, nil
			}
			proof, err := s.proveEntry(v, stamp.Seq)
			if err != nil || v.signed.Includes(stamp.Seq, logged, proof) != nil {
				return nil, nil
			}
			return logged, proof
		}))
		return read.(func() ([]byte, []checkpoint.Hash))()
	}
}
