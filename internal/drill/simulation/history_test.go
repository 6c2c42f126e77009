package simulation

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A history is a log. Every entry is new when it is made, so two histories that share one share all before it.
type history struct {
	entries [][]byte
	tree    checkpoint.Tree
}

func newHistory(entries [][]byte) *history {
	return &history{entries: entries, tree: checkpoint.Tree{Size: uint64(len(entries)), Root: merkle.RootOf(entries, 0, nil)}}
}

func (h *history) String() string { return fmt.Sprintf("%d:%.6s", h.tree.Size, h.tree.Root.String()) }

// shared returns how many first entries two histories have in common.
func (h *history) shared(other *history) (n int) {
	for n < min(len(h.entries), len(other.entries)) && slices.Equal(h.entries[n], other.entries[n]) {
		n++
	}
	return n
}

func (h *history) contains(other *history) bool { return h.shared(other) == len(other.entries) }

func (h *history) holds(t checkpoint.Tree) bool {
	return t.Size <= h.tree.Size && merkle.RootOf(h.entries[:t.Size], 0, nil) == t.Root
}

// Hash implements merkle.Tree.
func (h *history) Hash(level int, n uint64) (checkpoint.Hash, error) {
	return merkle.RootOf(h.entries[n<<level:(n+1)<<level], n<<level, nil), nil
}

// proofFrom is the best proof that there is, which is none from a larger size.
func (h *history) proofFrom(size uint64) []checkpoint.Hash {
	if size > h.tree.Size {
		return nil
	}
	proof, _ := merkle.ProveConsistency(h, size, h.tree.Size) // Hash never fails.
	return proof
}

// A round is a history that an epoch's log key signed, with every signature that anybody has given it.
// The liars sign each at once.
type round struct {
	*history
	epoch *epoch
	note  *checkpoint.Signed
	// The lines are by their signers' names. cosigned are the witnesses', and mirrored the mirrors'.
	votes, cosigned, mirrored map[string]checkpoint.Signature
}

func (r *round) logSignature() sig.Signature { return sig.Signature(r.note.Signatures[0].Data) }

// with returns the round's note with some of its lines, in the roster's order.
func (r *round) with(sets ...map[string]checkpoint.Signature) *checkpoint.Signed {
	var lines []checkpoint.Signature
	for _, set := range sets {
		for _, c := range r.epoch.Config.Cosigners() {
			if line, signed := set[c.Name]; signed {
				lines = append(lines, line)
			}
		}
	}
	return r.note.With(lines...)
}

// isVoted counts a cosignature as a vote.
func (r *round) isVoted() bool {
	voters := len(r.votes)
	for name := range r.cosigned {
		if _, voted := r.votes[name]; !voted {
			voters++
		}
	}
	return voters >= r.epoch.quorum()
}

func (r *round) isEscrowed() bool  { return len(r.mirrored) >= r.epoch.Config.Mirrors.Quorum }
func (r *round) isWitnessed() bool { return len(r.cosigned) >= r.epoch.quorum() }
func (r *round) isSaved() bool     { return r.isWitnessed() && r.isEscrowed() }

// An epoch is the product's, and all that happened in it.
type epoch struct {
	*trust.Epoch
	chain  *trust.Chain // which ends with it
	logKey *sig.PrivateKey
	floor  *history
	rounds []*round
	// order fences it, and head is where the next epoch began. Each is nil until then.
	order *trust.Fence
	head  *history
	// atRisk is set if a cut that was not marked ended the epoch. A saved round may then be lost, up to that size.
	atRisk uint64
}

func (e *epoch) quorum() int { return e.Config.Witnesses.Quorum }

// find returns the round of a tree, or nil.
func (e *epoch) find(t checkpoint.Tree) *round {
	if i := slices.IndexFunc(e.rounds, func(r *round) bool { return r.tree == t }); i >= 0 {
		return e.rounds[i]
	}
	return nil
}

// longest returns the longest round that passes a test, or the floor.
func (e *epoch) longest(passes func(*round) bool) *history {
	longest := e.floor
	for _, r := range e.rounds {
		if passes(r) && r.tree.Size > longest.tree.Size {
			longest = r.history
		}
	}
	return longest
}

var (
	keys     sync.Map // by name, since deriving one costs as much as a signature
	signedAt = time.Unix(1, 0)
)

func keyOf(name string) *sig.PrivateKey {
	key, known := keys.Load(name)
	if !known {
		key, _ = keys.LoadOrStore(name, trusttest.Key(name))
	}
	return key.(*sig.PrivateKey)
}

func cosignature(name string, r *round) checkpoint.Signature {
	return checkpoint.NewSigner(name, keyOf(name)).Cosign(r.note.Checkpoint, signedAt)
}
