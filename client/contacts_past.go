package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/keyring"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/signers"
)

// tilesAtOnce is how many tiles of the log are asked for together.
const tilesAtOnce = 16

// stepsUpTo returns, for each holder, every change to its contacts among the first size entries.
// It reads them all, since a replica can leave any entry out of a history, and its leader seals the state.
func (c *Client) stepsUpTo(ctx context.Context, head *Head, size uint64, holders []entry.HolderID) (map[entry.HolderID][]keyring.Step, error) {
	found, err := read(ctx, c, func(ctx context.Context, e *endpoint, _ *Head) (steps []keyring.Step, _ *Head, _ error) {
		err := readLog(ctx, e, size, head.Tree, func(index uint64, logged []byte) {
			change, err := entry.ParseChange(logged)
			if err == nil && keyring.BearsOn(change.Op) && slices.ContainsFunc(holders, partyTo(change)) {
				steps = append(steps, keyring.Step{Index: index, ID: change.ID(), Change: change})
			}
		})
		return steps, nil, err
	})
	if err != nil {
		return nil, err
	}
	steps := map[entry.HolderID][]keyring.Step{}
	for _, step := range found {
		step.Signers = signers.Of(step.Change)
		if step.SetAside, err = c.isSetAside(ctx, head, step); err != nil {
			return nil, err
		}
		for _, id := range step.Change.Parties() {
			steps[id] = append(steps[id], step)
		}
	}
	return steps, nil
}

func partyTo(change *entry.Change) func(entry.HolderID) bool {
	parties := change.Parties()
	return func(id entry.HolderID) bool { return slices.Contains(parties, id) }
}

// isSetAside fails unless a replica proves what the latest recovery made of a step.
func (c *Client) isSetAside(ctx context.Context, head *Head, step keyring.Step) (bool, error) {
	recovery := history.LatestRecovery(head.chain, head.Number.Epoch)
	if recovery == nil || step.Index >= recovery.Head.Size {
		return false, nil
	}
	h, err := c.History(ctx, history.Subject{Holder: step.Change.Parties()[0]}, step.Index+1, 1)
	if err != nil {
		return false, err
	}
	if len(h.Items) == 0 || h.Items[0].Index != step.Index || history.AnyUnknown(h.Items) {
		return false, errNoVerdicts
	}
	return h.Items[0].Verdict != nil, nil
}

// readLog shows see the first size entries of a tree. Only if it then succeeds were they the true ones.
func readLog(ctx context.Context, e *endpoint, size uint64, tree checkpoint.Tree, see func(index uint64, logged []byte)) error {
	prefix, err := provePrefix(ctx, e, size, tree)
	if err != nil {
		return err
	}
	var edge merkle.Edge
	for edge.Size() < size {
		entries, err := fetchEntries(ctx, e, edge.Size(), min(size, edge.Size()+tilesAtOnce*torchwood.TileWidth))
		if err != nil {
			return err
		}
		for _, logged := range entries {
			see(edge.Size(), logged)
			edge.Append(merkle.Leaf(logged))
		}
	}
	if edge.Root() != prefix.Root {
		return errors.New("its entries do not hash to the cosigned checkpoint")
	}
	return nil
}

// fetchEntries returns the unchecked entries from first, which starts a tile, up to end.
func fetchEntries(ctx context.Context, e *endpoint, first, end uint64) ([][]byte, error) {
	entries := make([][]byte, end-first)
	var group errgroup.Group
	n := int64(first / torchwood.TileWidth)
	for part := range slices.Chunk(entries, torchwood.TileWidth) {
		path := "/log/" + torchwood.TilePath(tlog.Tile{H: torchwood.TileHeight, L: -1, N: n, W: len(part)})
		n++
		group.Go(func() error {
			return e.get(ctx, path, func(body []byte) (err error) {
				body = slices.Clone(body)
				for i := range part {
					if part[i], body, err = torchwood.ReadTileEntry(body); err != nil {
						return fmt.Errorf("%s: %w", path, err)
					}
				}
				return nil
			})
		})
	}
	return entries, group.Wait()
}
