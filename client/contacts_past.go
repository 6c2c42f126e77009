package client

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/keyring"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/verdict"
)

// stepsUpTo returns, for each holder, every change to its contacts, and each that bearsOnDemand, among the first size entries.
func (c *Client) stepsUpTo(ctx context.Context, head *Head, size uint64, holders []entry.HolderID) (map[entry.HolderID][]keyring.Step, error) {
	found, err := c.scanContacts(ctx, head, size, holders)
	if err != nil {
		return nil, err
	}
	steps := map[entry.HolderID][]keyring.Step{}
	for _, logged := range found {
		change, err := entry.ParseChange(logged.Entry)
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", logged.Index, err)
		}
		step := keyring.Step{Index: logged.Index, ID: change.ID(), Change: change, Signers: signers.Of(change)}
		step.SetAside, err = c.isSetAside(ctx, head, step)
		if err != nil {
			return nil, err
		}
		for _, id := range change.Parties() {
			steps[id] = append(steps[id], step)
		}
	}
	return steps, nil
}

// scanContacts returns the entries of those steps, among the first size entries.
func (c *Client) scanContacts(ctx context.Context, head *Head, size uint64, holders []entry.HolderID) ([]scanned, error) {
	name := entry.Sum("cadastre/contacts-scan/v3\n", fmt.Append(nil, head.context(), holders))
	return c.scanKept(ctx, head, filepath.Join("contacts", name.String()), 0, size, func(change *entry.Change) bool {
		return (keyring.BearsOn(change.Op) || bearsOnDemand(change.Op)) && slices.ContainsFunc(change.Parties(), func(id entry.HolderID) bool { return slices.Contains(holders, id) })
	})
}

// isSetAside fails unless a replica proves what the latest recovery made of a step.
func (c *Client) isSetAside(ctx context.Context, head *Head, step keyring.Step) (bool, error) {
	recovery := history.LatestRecovery(head.chain, head.Number.Epoch)
	if recovery == nil || step.Index >= recovery.Head.Size || recovery.QuarantineRoot == (verdict.List{}).Root() {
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
