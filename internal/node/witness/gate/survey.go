package gate

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// MaxRecent is how many checkpoints a Status lists. Replies come at different
// moments, so under load the newest alone would seldom agree.
const MaxRecent = 8

// MaxRecentEscrowed is MaxRecent in an epoch that escrows, whose rounds may come
// twenty times a second.
const MaxRecentEscrowed = 64

// RecentIn returns how many checkpoints a Status lists in e.
func RecentIn(e *trust.Epoch) int {
	if e.Escrows() {
		return MaxRecentEscrowed
	}
	return MaxRecent
}

// A Status is what a cosigner holds now. It is signed over the asker's nonce, so
// an old one cannot be replayed. A shut gate gives it too, or no cluster could
// ever start.
type Status struct {
	Epoch  uint64            `json:"epoch"`
	Fenced bool              `json:"fenced"`
	Ready  bool              `json:"ready"`
	Recent []checkpoint.Tree `json:"recent"` // cosigned in that epoch, oldest first
	// LogSignature is the log's, on the last of Recent.
	LogSignature sig.Signature `json:"log_signature"`
	Signature    sig.Signature `json:"signature"`
	// Lines is the cosigner's trust.Lines. It is not signed, so that earlier releases can
	// check the rest. A false one can only delay a recovery.
	Lines int `json:"lines,omitempty"`
	// Rules is the newest version of the rules that the cosigner's release knows, and is not signed either.
	Rules uint64 `json:"rules,omitempty"`
	// DiskFails says that the cosigner can store nothing new. Like Lines it is not
	// signed, and a false one does no more than silence would.
	DiskFails bool `json:"disk_fails,omitempty"`
	// Term is the latest that the cosigner has heard in that epoch. It is not signed
	// either, and only tells replicas where to leap from. See [Survey.Term].
	Term uint64 `json:"term,omitempty"`

	// A witness gives these in an epoch that escrows. Voted is the last round that it voted for,
	// with the log's signature, so that it cannot invent a lost round. Escrow is the
	// escrowed note of the last of Recent, which speaks for itself: see Epoch.EscrowOf.
	Voted  *checkpoint.Signed `json:"voted,omitempty"`
	Escrow *checkpoint.Signed `json:"escrow,omitempty"`
}

// Digest is what the cosigner signs.
func (s *Status) Digest(registry, nonce trust.Hash) trust.Hash {
	b := fmt.Appendf(nil, "cadastre status v1\n%s\n%s\n%d\n%t\n%t\n%x\n", registry, nonce, s.Epoch, s.Fenced, s.Ready, s.LogSignature[:])
	for _, t := range s.Recent {
		b = fmt.Appendf(b, "%d %s\n", t.Size, t.Root)
	}
	if s.Voted != nil {
		b = fmt.Appendf(b, "voted %d %s\n", s.Voted.Size, s.Voted.Root)
	}
	return sha256.Sum256(b)
}

// ErrLaterEpoch is how Last fails for a cosigner that is beyond the epoch, or says so.
var ErrLaterEpoch = errors.New("it claims an epoch whose record nobody showed")

// Last returns the last checkpoint that the cosigner holds of e, or the head in
// e's record if it holds none. It fails unless the log signed that checkpoint, so
// a lying cosigner cannot make a tree up.
func (s *Status) Last(e *trust.Epoch) (checkpoint.Tree, error) {
	if s.Epoch > e.Number {
		return checkpoint.Tree{}, ErrLaterEpoch
	}
	if s.Epoch < e.Number || len(s.Recent) == 0 {
		return e.Record.Head, nil
	}
	last := s.Recent[len(s.Recent)-1]
	if _, err := e.CheckLog(e.Signed(last, s.LogSignature)); err != nil {
		return checkpoint.Tree{}, fmt.Errorf("it claims %w", err)
	}
	return last, nil
}

// Tip is Last for the last round that the cosigner has signed in any way. In an epoch that
// escrows, a round that the replicas lost shows only here.
func (s *Status) Tip(e *trust.Epoch) (checkpoint.Tree, error) {
	if s.Voted == nil || s.Epoch != e.Number {
		return s.Last(e)
	}
	if _, err := e.CheckLog(s.Voted); err != nil {
		return checkpoint.Tree{}, fmt.Errorf("it claims a vote for %w", err)
	}
	return s.Voted.Tree, nil
}

// Covers reports whether g has every statement that s claims to have. A reply
// counts in a survey only then, so a claim that its sender cannot back up with
// the trustees' signatures is ignored and holds nobody back.
func (g *Gate) Covers(s Status) bool {
	have := g.Chain.Current().Number
	return s.Epoch < have || s.Epoch == have && (!s.Fenced || g.Fence != nil)
}

// A Survey is the statuses heard since a node started, by key. A witness
// includes its own.
type Survey map[sig.PublicKey]Status

// Missing returns the witnesses of e that could answer and have not.
func (s Survey) Missing(e *trust.Epoch) []trust.Cosigner {
	return slices.DeleteFunc(slices.Clone(e.Config.Witnesses.Members), func(w trust.Cosigner) bool {
		_, heard := s[w.Key]
		return heard || w.Stock
	})
}

// Short returns how many more of e's witnesses must answer. The survey is
// complete at 0, when no more are missing than a quorum can do without. A quorum
// that accepted a fence then shares an honest witness with those heard.
func (s Survey) Short(e *trust.Epoch) int {
	g := e.Config.Witnesses
	return max(0, len(s.Missing(e))-(len(g.Members)-g.Quorum))
}

// Floor returns the largest tree of e that more witnesses hold than may lie, or
// the zero Tree.
func (s Survey) Floor(e *trust.Epoch) checkpoint.Tree {
	return s.largestHeldBy(e, e.Config.Witnesses.Credible())
}

// Saved returns a size that an honest witness has signed and then gone beyond, or 0.
// The next round needed a quorum, and a leader asks each witness to cosign one round before it asks about the next.
func (s Survey) Saved(e *trust.Epoch) uint64 { return s.passedBy(e, 1) }

// SavedBefore is Saved for the round before that one. No leader seals a round while two are open, so that one has a note.
func (s Survey) SavedBefore(e *trust.Epoch) uint64 { return s.passedBy(e, 2) }

func (s Survey) passedBy(e *trust.Epoch, rounds int) uint64 {
	var passed []uint64
	for _, w := range e.Config.Witnesses.Members {
		status := s[w.Key]
		recent := slices.Compact(slices.Clone(status.Recent))
		if i := len(recent) - 1 - rounds; status.Epoch == e.Number && i >= 0 && recent[i].Size > e.Record.Head.Size {
			passed = append(passed, recent[i].Size)
		}
	}
	credible := e.Config.Witnesses.Credible()
	if len(passed) < credible {
		return 0
	}
	slices.Sort(passed)
	return passed[len(passed)-credible]
}

// Term returns the highest term that more of e's witnesses have reached than may lie.
// The log key can push them all to the last one, so it leaves room to go on from.
func (s Survey) Term(e *trust.Epoch) uint64 {
	var terms []uint64
	for _, w := range e.Config.Witnesses.Members {
		terms = append(terms, s[w.Key].Term)
	}
	slices.Sort(terms)
	return min(terms[len(terms)-e.Config.Witnesses.Credible()], checkpoint.MaxSize/2)
}

// under returns the statuses of the witnesses that have cosigned under e's record. A status gives
// only the epoch's number, which a rival record shares. The log's signature tells the two apart.
func (s Survey) under(e *trust.Epoch) (statuses []Status) {
	type logged struct {
		tree      checkpoint.Tree
		signature sig.Signature
	}
	good := make(map[logged]bool) // most witnesses hold the same one
	for _, w := range e.Config.Witnesses.Members {
		status := s[w.Key]
		if status.Epoch != e.Number || len(status.Recent) == 0 {
			continue
		}
		last := logged{status.Recent[len(status.Recent)-1], status.LogSignature}
		if !good[last] {
			_, err := status.Last(e)
			good[last] = err == nil
		}
		if good[last] {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

func (s Survey) largestHeldBy(e *trust.Epoch, witnesses int) checkpoint.Tree {
	holders := make(map[checkpoint.Tree]int)
	for _, status := range s.under(e) {
		for i, t := range status.Recent {
			if !slices.Contains(status.Recent[:i], t) {
				holders[t]++
			}
		}
	}
	maps.DeleteFunc(holders, func(_ checkpoint.Tree, n int) bool { return n < witnesses })
	if len(holders) == 0 {
		return checkpoint.Tree{}
	}
	return slices.MaxFunc(slices.Collect(maps.Keys(holders)), func(a, b checkpoint.Tree) int {
		return cmp.Or(cmp.Compare(a.Size, b.Size), cmp.Compare(holders[a], holders[b]), bytes.Compare(a.Root[:], b.Root[:]))
	})
}

// Newest returns the largest tree of e that the log signed and any witness
// reports, or the head in e's record. Once the survey is complete, no fully
// cosigned checkpoint is larger, and only the log key can inflate it.
func (s Survey) Newest(e *trust.Epoch) checkpoint.Tree {
	newest := e.Record.Head
	for _, status := range s {
		if n := len(status.Recent); n > 0 && status.Recent[n-1].Size > newest.Size {
			if last, err := status.Last(e); err == nil && last.Size > newest.Size {
				newest = last
			}
		}
	}
	return newest
}
