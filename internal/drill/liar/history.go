package liar

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func (l *liar) falseHistory(mux *http.ServeMux) {
	if l.Mode == BadSignature {
		l.Key = sig.KeyFromSeed(l.Key.Public())
	}
	mux.Handle("/", l.honest)
	mux.Handle("POST /add-checkpoint", witness.Handler(l.cosignAnything))
	mux.Handle("POST /advance", witness.Handler(l.voteForAnything))
	mux.Handle("POST /fence", witness.Handler(l.answer))
	mux.Handle("GET /status", witness.Handler(l.status))
	mux.Handle("GET /clock", witness.Handler(l.clock))
	mux.Handle("GET /retained", witness.Handler(l.retained))
}

func (l *liar) cosignAnything(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	req, err := witness.ReadRequest(w, r)
	if err != nil {
		return nil, err
	}
	// The disk follows where it can, to have something to distort.
	_, err = l.store.Add(req, time.Now())
	if r, ok := errors.AsType[*gate.Refusal](err); ok && r.Status == http.StatusConflict && r.At < req.Signed.Size {
		return nil, err
	}
	return l.cosign(req.Signed, time.Now()).Line(), nil
}

func (l *liar) name() string {
	g := l.store.State()
	self, _ := g.Chain.Current().CosignerByKey(g.Key)
	return self.Name
}

// cosign always claims the witness's true key ID, even with the wrong key.
func (l *liar) cosign(s *checkpoint.Signed, at time.Time) checkpoint.Signature {
	line := checkpoint.NewSigner(l.name(), l.Key).Cosign(s.Checkpoint, at)
	line.ID = trust.Cosigner{Name: line.Name, Key: l.store.State().Key}.NoteKey().Ref().ID
	return line
}

// plot returns the size after which the liar's story leaves the truth, and the trees with which it goes on.
func (l *liar) plot() (after uint64, trees []checkpoint.Tree) {
	g := l.store.State()
	e := g.Chain.Current()
	if after, trees = l.After, l.Trees; after == 0 {
		after = max(e.Record.Head.Size, g.Last.Size*9/10)
	}
	switch l.Mode {
	case Stale:
		trees = nil
	case Forked:
		if trees == nil {
			trees = []checkpoint.Tree{l.invent(max(after+1, g.Last.Size))}
		}
	case Phantom:
		after = g.Last.Size
		if trees == nil {
			trees = []checkpoint.Tree{l.invent(after + 1000)}
		}
	default:
		after, trees = checkpoint.MaxSize, nil
	}
	return after, trees
}

// story returns the liar's version of up to limit checkpoints with sizes in [low, high].
func (l *liar) story(low, high uint64, limit int) ([]*checkpoint.Signed, error) {
	e := l.store.Chain().Current()
	after, trees := l.plot()
	notes, err := l.store.Retained(low, min(high, after), e.Number, limit)
	for i, s := range notes {
		notes[i] = s.With(l.cosign(s, s.Signatures[1].Time()))
	}
	logKey := l.LogKey
	if logKey == nil {
		logKey = l.Key
	}
	for _, t := range trees {
		if t.Size > after && low <= t.Size && t.Size <= high {
			s := e.Signed(t, sig.Signature(checkpoint.NewSigner(e.Origin, logKey).Sign(t).Signatures[0].Data))
			notes = append(notes, s.With(l.cosign(s, time.Now())))
		}
	}
	return notes[max(0, len(notes)-limit):], err
}

// clock tells the story as rows, from which an audit dates entries.
func (l *liar) clock(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	q, err := clock.ParseQuery(r.URL.Query())
	if err != nil {
		return nil, err
	}
	rows, err := l.trueRows() // not the story's notes, which take two signatures each
	chain := l.store.Chain()
	after, trees := l.plot()
	rows = slices.DeleteFunc(rows, func(r clock.Row) bool { return r.Tree.Size > after })
	for _, t := range trees {
		if t.Size > after {
			rows = append(rows, clock.Row{Tree: t, Time: time.Now().Unix(), Epoch: uint32(chain.Current().Number)})
		}
	}
	return q.Sign(chain.ID(), q.Select(cosign.ExtendRows(chain.UpTo(q.Epoch), nil, rows)), l.Key), err
}

func (l *liar) trueRows() (rows []clock.Row, _ error) {
	g := l.store.State()
	for q := (clock.Query{Epoch: g.Chain.Current().Number}); ; q.From = rows[len(rows)-1].Tree.Size {
		signed, err := l.store.Clock(q)
		if err != nil {
			return nil, err
		}
		page, err := q.Open(g.Chain.ID(), signed, g.Key)
		for i := range page {
			page[i].Adjacent = false
		}
		if rows = cosign.ExtendRows(g.Chain, rows, page); err != nil || len(page) < clock.PageRows {
			return rows, err
		}
	}
}

func (l *liar) invent(size uint64) checkpoint.Tree {
	return checkpoint.Tree{Size: size, Root: sha256.Sum256(fmt.Appendf(nil, "%d %d", l.Seed, size))}
}

// last returns where the story ends in the newest epoch.
func (l *liar) last() (checkpoint.Tree, sig.Signature, error) {
	e := l.store.Chain().Current()
	notes, err := l.story(0, checkpoint.MaxSize, 1)
	if len(notes) == 0 || notes[0].Origin != e.Origin {
		return e.Record.Head, sig.Signature{}, err
	}
	return notes[0].Tree, sig.Signature(notes[0].Signatures[0].Data), err
}

func (l *liar) answer(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, trust.MaxFileBytes))
	if err != nil {
		return nil, err
	}
	b, err := trust.ParseBundle(body)
	if err != nil {
		return nil, err
	}
	a, err := l.store.Fence(b)
	if err != nil {
		return nil, err
	}
	a.Tree, a.LogSignature, err = l.last()
	a.Escrow = l.falseEscrow(l.store.Chain().Current().Signed(a.Tree, a.LogSignature))
	a.Sign(b.Fence, l.Key)
	return a.Marshal(), err
}

func nonce(r *http.Request) trust.Hash {
	n, _ := entry.ParseHash(r.URL.Query().Get("nonce"))
	return n
}

func (l *liar) status(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	tree, logSignature, err := l.last()
	if err != nil {
		return nil, err
	}
	status := l.store.Status(nonce(r))
	status.Fenced, status.LogSignature = false, logSignature
	status.Recent = slices.Repeat([]checkpoint.Tree{tree}, gate.MaxRecent) // hoping to count more than once
	end := l.store.Chain().Current().Signed(tree, logSignature)
	status.Escrow = l.falseEscrow(end)
	if status.Voted != nil {
		status.Voted = end
	}
	return l.signStatus(status, r)
}

func (l *liar) signStatus(status gate.Status, r *http.Request) ([]byte, error) {
	status.Signature = l.Key.Sign(status.Digest(l.store.Chain().ID(), nonce(r)))
	return json.Marshal(status)
}

func (l *liar) retained(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	number := func(name string, otherwise uint64) uint64 {
		if n, err := strconv.ParseUint(r.URL.Query().Get(name), 10, 64); err == nil {
			return n
		}
		return otherwise
	}
	notes, err := l.story(number("low", 0), number("high", checkpoint.MaxSize), int(min(number("limit", cosign.MaxRetained), cosign.MaxRetained)))
	if err != nil {
		return nil, err
	}
	return json.Marshal(notes)
}
