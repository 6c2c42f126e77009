package cosigners

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/trust"
)

// SavedAtMost returns a size that no saved checkpoint of the chain's newest epoch passes. It is the
// least that a quorum of witnesses have not cosigned beyond, since any two quorums share an honest one.
func SavedAtMost(ctx context.Context, client *cosign.Client, chain *trust.Chain) (uint64, error) {
	e := chain.Current()
	poll := Ask(ctx, e.Config.Witnesses.Members, func(ctx context.Context, w trust.Cosigner) (uint64, error) {
		kept, err := client.Retained(ctx, w, chain, 0, checkpoint.MaxSize, 1)
		switch {
		case err != nil:
			return 0, err
		case len(kept) == 0:
			return 0, fmt.Errorf("%s has no checkpoint, and may have lost its disk", w.Name)
		case kept[0].Number.Epoch < e.Number:
			return e.Record.Head.Size, nil
		}
		return kept[0].Tree.Size, nil
	})
	poll.Wait(func() bool { return Quorum(e, poll.Replies) }, Grace)
	sizes, quorum := slices.Sorted(maps.Values(poll.Replies)), e.Config.Witnesses.Quorum
	if len(sizes) < quorum {
		return 0, fmt.Errorf("only %d witnesses have shown their last checkpoint, and %d must", len(sizes), quorum)
	}
	return sizes[quorum-1], nil
}

// retainedTries is how many sizes LastRetained tries. Cosigners thin their old checkpoints, and not all alike.
const retainedTries = 16

// LastRetained returns the newest checkpoint with a size from low to high that can be put together,
// fully cosigned, from the single cosignatures that the witnesses and mirrors have kept, or nil.
func LastRetained(ctx context.Context, client *cosign.Client, chain *trust.Chain, low, high uint64) (best *checkpoint.Signed) {
	all := chain.Current().Config.Cosigners()
	notes := map[checkpoint.Checkpoint]*checkpoint.Signed{}
	for try := 0; try < retainedTries && low <= high && best == nil; try++ {
		asked := high
		poll := Ask(ctx, all, func(ctx context.Context, c trust.Cosigner) ([]cosign.Retained, error) {
			return client.Retained(ctx, c, chain, low, asked, 1)
		})
		poll.Wait(func() bool { return Quorum(chain.Current(), poll.Replies) }, 4*Grace)
		var sizes []uint64
		for _, kept := range slices.Concat(slices.Collect(maps.Values(poll.Replies))...) {
			sizes = append(sizes, kept.Tree.Size)
			notes[kept.Signed.Checkpoint] = joined(chain.Epoch(kept.Number.Epoch), notes[kept.Signed.Checkpoint], kept.Signed)
		}
		for _, note := range notes {
			n := trust.NumberOf(note.Checkpoint)
			if try == 0 && n.Epoch == chain.Current().Number {
				note = withEscrow(ctx, client, chain, note)
			}
			if _, err := chain.Epoch(n.Epoch).Verify(note); err == nil && (best == nil || trust.NumberOf(best.Checkpoint).Less(n)) {
				best = note
			}
		}
		quorum := chain.Current().Config.Witnesses.Quorum
		if len(sizes) < quorum {
			break
		}
		slices.Sort(sizes)
		high = min(high-1, sizes[len(sizes)-quorum]) // no quorum has kept a larger one
	}
	return best
}

// withEscrow adds the mirrors' cosignatures to a note that lacks only those. The mirrors may be down, but a witness keeps them for its last round.
func withEscrow(ctx context.Context, client *cosign.Client, chain *trust.Chain, note *checkpoint.Signed) *checkpoint.Signed {
	e := chain.Current()
	signers, _ := e.Tally(note) // Retained has checked the log's signature
	if !e.Escrows() || len(signers.Witnesses) < e.Config.Witnesses.Quorum || len(signers.Mirrors) >= e.Config.Mirrors.Quorum {
		return note
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked := slices.DeleteFunc(slices.Clone(e.Config.Witnesses.Members), func(w trust.Cosigner) bool { return !slices.Contains(signers.Witnesses, w.Name) })
	poll := Ask(ctx, asked, func(ctx context.Context, w trust.Cosigner) (*checkpoint.Signed, error) {
		status, err := client.Status(ctx, w, chain)
		return e.EscrowOf(note.Tree, status.Escrow), err
	})
	found := func() *checkpoint.Signed { return cmp.Or(slices.Collect(maps.Values(poll.Replies))...) }
	poll.WaitUnless(func() bool { return found() != nil }, func() bool { return len(poll.Replies) >= e.Config.Witnesses.Credible() }, Grace)
	if found() == nil {
		return note
	}
	return joined(e, note, found())
}

// joined adds the good cosignatures of more to note, which may be nil. One bad line would spoil the note.
func joined(epoch *trust.Epoch, note, more *checkpoint.Signed) *checkpoint.Signed {
	tally, _ := epoch.Tally(more) // Retained has checked the log's signature
	if note == nil {
		return tally.Note
	}
	return note.With(slices.DeleteFunc(tally.Note.Signatures, func(line checkpoint.Signature) bool {
		return slices.ContainsFunc(note.Signatures, func(old checkpoint.Signature) bool { return old.Name == line.Name })
	})...)
}
