package simulation

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/mirror/proof"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

const (
	witnesses, quorum, honestWitnesses = 40, 25, 31
	liars                              = witnesses - honestWitnesses
	mirrors, honestMirrors             = 3, 2
)

// A history is a log that the log key signed. Every entry is new when it is made,
// so two histories that share one share all before it.
type history struct {
	entries [][]byte
	tree    checkpoint.Tree
	// witnessed and mirrored say which of the honest cosigned exactly this.
	witnessed [honestWitnesses]bool
	mirrored  [honestMirrors]bool
}

func newHistory(entries [][]byte) *history {
	return &history{entries: entries, tree: checkpoint.Tree{Size: uint64(len(entries)), Root: merkle.RootOf(entries, 0, nil)}}
}

func (h *history) contains(other *history) bool {
	n := len(other.entries)
	return n <= len(h.entries) && slices.Equal(h.entries[n-1], other.entries[n-1])
}

// Hash implements merkle.Tree.
func (h *history) Hash(level int, n uint64) (checkpoint.Hash, error) {
	return merkle.RootOf(h.entries[n<<level:(n+1)<<level], n<<level, nil), nil
}

func count(flags []bool) (n int) {
	for _, set := range flags {
		if set {
			n++
		}
	}
	return n
}

// The liars cosign anything, so these two go by the honest alone.
func (h *history) isWitnessed() bool { return count(h.witnessed[:])+liars >= quorum }
func (h *history) isSaved() bool     { return h.isWitnessed() && count(h.mirrored[:]) > 0 }

func (h *history) note() *checkpoint.Signed {
	return &checkpoint.Signed{Checkpoint: checkpoint.Checkpoint{Tree: h.tree}}
}

// follows puts h to a cosigner whose last checkpoint is last, with the best proof there is.
func (h *history) follows(last *history) bool {
	request := gate.Request{Old: last.tree.Size, Signed: h.note()}
	if last.tree.Size <= h.tree.Size {
		request.Proof, _ = merkle.ProveConsistency(h, last.tree.Size, h.tree.Size) // Hash never fails.
	}
	return request.Extends(last.tree) == nil
}

// A mirror is an honest one.
type mirror struct {
	log   *history // what it holds, which may go beyond what it cosigned
	last  *history
	notes proof.Notes
	kept  []proof.Note // the two on its disk
}

func (m *mirror) holds(t checkpoint.Tree) bool {
	return t.Size <= m.log.tree.Size && merkle.RootOf(m.log.entries[:t.Size], 0, nil) == t.Root
}

func (m *mirror) keep(n proof.Note) error {
	m.kept = append(slices.DeleteFunc(m.kept, func(old proof.Note) bool { return old.Full == n.Full }), n)
	return nil
}

// A world is one schedule's registry.
type world struct {
	rules
	rng    *rand.Rand
	tally  *tally
	logf   func(string, ...any) // nil unless the schedule is being told
	serial uint32

	epoch trust.Epoch
	floor *history
	// signed is all that the log key signed in this epoch, after the floor.
	signed []*history
	// cosigned is each honest witness's checkpoints in this epoch, after the floor.
	cosigned [honestWitnesses][]*history
	mirrors  [honestMirrors]*mirror
	// seed and tails are what the trustees kept of earlier heads.
	seed  *history
	tails []span

	quarantine
}

// A span is the entries of a history from first on.
type span struct {
	*history
	first uint64
}

// A violation ends a schedule, by a panic.
type violation struct{ promise, detail string }

func (w *world) require(ok bool, promise, format string, args ...any) {
	if !ok {
		panic(violation{promise, fmt.Sprintf(format, args...)})
	}
}

func (w *world) tell(format string, args ...any) {
	if w.logf != nil {
		w.logf(format, args...)
	}
}

func (h *history) String() string { return fmt.Sprintf("%d:%.6s", h.tree.Size, h.tree.Root.String()) }

func (w *world) chance(percent int) bool { return w.rng.IntN(100) < percent }

// grow returns the first n entries of h, and then some new ones.
func (w *world) grow(h *history, n, more int) *history {
	entries := slices.Clip(h.entries[:n])
	for range more {
		w.serial++
		entries = append(entries, binary.BigEndian.AppendUint32(nil, w.serial))
	}
	return newHistory(entries)
}

// open starts an epoch at a head. A mirror keeps any dead branch until it is fed.
func (w *world) open(record *trust.Record, head *history) {
	w.epoch.Number, w.epoch.Record = record.Epoch, record
	w.floor = newHistory(head.entries)
	w.signed = []*history{w.floor}
	for i := range w.cosigned {
		w.cosigned[i] = []*history{w.floor}
	}
	for _, m := range w.mirrors {
		m.last, m.notes, m.kept = w.floor, proof.New(w.floor.tree), nil
	}
}

func (w *world) last(witness int) *history { return w.cosigned[witness][len(w.cosigned[witness])-1] }

// any picks something that the log key signed, most often of late.
func (w *world) any() *history {
	n := len(w.signed)
	return w.signed[max(w.rng.IntN(n), w.rng.IntN(n))]
}

func (w *world) find(t checkpoint.Tree) *history {
	for _, h := range w.signed {
		if t.Size <= h.tree.Size && merkle.RootOf(h.entries[:t.Size], 0, nil) == t.Root {
			return newHistory(h.entries[:t.Size])
		}
	}
	panic(violation{unsaved, fmt.Sprintf("nobody signed the head %v", t)})
}

// newest returns the last history that a quorum of witnesses cosigned, or the floor.
func (w *world) newest() *history {
	newest := w.floor
	for _, h := range w.signed {
		if h.isWitnessed() && h.tree.Size > newest.tree.Size {
			newest = h
		}
	}
	return newest
}
