package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/internal/transport"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Head is a fully cosigned checkpoint, with the state root that it seals.
type Head struct {
	*trust.Verified
	StateRoot entry.Hash

	chain *trust.Chain
	wire  api.Head
	seen  time.Time // when the client first had it, by the monotonic clock
	min   string    // the query argument that asks for nothing older
}

func newHead(chain *trust.Chain, verified *trust.Verified, wire api.Head) (*Head, error) {
	root, err := receipt.StateRoot(verified.Tree, wire.Seal, wire.SealProof)
	if err != nil {
		return nil, err
	}
	return headWith(root, chain, verified, wire), nil
}

// newFloor is newHead for a checkpoint that is only remembered. An intruder's may end in no seal,
// and must still keep older ones out. It then gets a root against which nothing can be proven.
func newFloor(chain *trust.Chain, verified *trust.Verified, wire api.Head) (*Head, error) {
	if _, isSeal := entry.ParseSeal(wire.Seal); isSeal {
		return newHead(chain, verified, wire)
	}
	if err := verified.Tree.Includes(verified.Tree.Size-1, wire.Seal, wire.SealProof); err != nil {
		return nil, err
	}
	return headWith(entry.Sum("cadastre/no-state/v1\n", nil), chain, verified, wire), nil
}

func headWith(root entry.Hash, chain *trust.Chain, verified *trust.Verified, wire api.Head) *Head {
	return &Head{Verified: verified, StateRoot: root, chain: chain, wire: wire, seen: time.Now(), min: "min=" + verified.Number.String()}
}

// floor is the query argument that asks for nothing older than h, which may be nil.
func (h *Head) floor() string {
	if h == nil {
		return "min="
	}
	return h.min
}

// context is what changes must be signed for at h.
func (h *Head) context() entry.Hash { return h.chain.Epoch(h.Number.Epoch).Context }

// Merges reports whether the rules at h let a change write some of a record's fields
// and keep the others, whether or not the record seems to exist.
func (h *Head) Merges() bool { return h.chain.Epoch(h.Number.Epoch).Config.Rules >= rules.MergeVersion }

// MovesAside reports whether the rules at h keep an AS set's edit or page when a change takes its place.
func (h *Head) MovesAside() bool {
	return h.chain.Epoch(h.Number.Epoch).Config.Rules >= rules.MoveAsideVersion
}

// Rules is the version of the rules at h.
func (h *Head) Rules() uint64 { return uint64(h.chain.Epoch(h.Number.Epoch).Config.Rules) }

// Keeping returns the fields of a creation that writes values, of which an empty one removes a field. It keeps
// the other fields of a record that a recovery brings back. A registry takes it only under rules that merge.
func (h *Head) Keeping(values map[string]string) entry.Fields {
	return entry.NewFields(values).WithMergeFlag()
}

// receipt starts a receipt for an entry that proof places in h.
func (h *Head) receipt(index uint64, logged []byte, proof []checkpoint.Hash) *receipt.Receipt {
	return &receipt.Receipt{Index: index, Entry: logged, Proof: proof, Checkpoint: h.Signed, Records: h.chain.Records(1)[:h.Number.Epoch-1]}
}

// recentHeads serves calls that were under way when a newer head arrived.
type recentHeads struct {
	mu    sync.RWMutex
	heads []*Head
}

func (r *recentHeads) add(h *Head) {
	const keep = 16
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heads = append(r.heads[max(0, len(r.heads)+1-keep):], h)
}

func (r *recentHeads) find(n checkpoint.Number, cosigned int64) *Head {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, h := range slices.Backward(r.heads) {
		if h.Number == n && h.Time.Unix() >= cosigned {
			return h
		}
	}
	return nil
}

// Refresh asks a replica for its newest checkpoint.
func (c *Client) Refresh(ctx context.Context) (*Head, error) { return c.refresh(ctx, false) }

// refresh is Refresh. If short is set, it leaves a silent replica as a short lookup does.
func (c *Client) refresh(ctx context.Context, short bool) (*Head, error) {
	h, err := readShort(ctx, c, short, func(ctx context.Context, e *endpoint, floor *Head, patience time.Duration) (*Head, *Head, error) {
		if patience != 0 {
			patience = max(patience, firstWait)
		}
		began := time.Now()
		body, err := e.Lookup(api.PathHead+"?"+floor.floor(), false, transport.Deadline(ctx, patience))
		if err != nil {
			return nil, nil, err
		}
		if short {
			c.replicas.noteAnswer(e, time.Since(began))
		}
		var wire api.Head
		if err := transport.DecodeReply(body, &wire); err != nil {
			return nil, nil, err
		}
		h, err := c.heads.checkHead(ctx, e, wire)
		if err != nil {
			return nil, nil, err
		}
		return h, h, c.heads.checkFresh(h.Number, floor)
	})
	if err != nil {
		return nil, err
	}
	c.heads.confirmed.setToNow()
	return h, nil
}
