package client

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/keyring"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/verdict"
)

// stepsUpTo returns, for each holder, every change to its contacts among the first size entries.
func (c *Client) stepsUpTo(ctx context.Context, head *Head, size uint64, holders []entry.HolderID) (map[entry.HolderID][]keyring.Step, error) {
	found, err := c.scanContacts(ctx, head, size, holders)
	if err != nil {
		return nil, err
	}
	steps := map[entry.HolderID][]keyring.Step{}
	for _, logged := range found {
		if logged.Index >= size {
			break
		}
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

// scanContacts returns the changes to some holders' contacts, among at least the first size entries.
// A long log takes more than one call, so the client's memory keeps what has been read.
func (c *Client) scanContacts(ctx context.Context, head *Head, size uint64, holders []entry.HolderID) ([]scanned, error) {
	// Until the next recovery, which changes the context, the log only grows.
	name := entry.Sum("cadastre/contacts-scan/v1\n", fmt.Append(nil, head.context(), holders))
	path := filepath.Join(c.memory.dir, "contacts", name.String())
	s := loadScan(path)
	pick := func(change *entry.Change) bool {
		return keyring.BearsOn(change.Op) && slices.ContainsFunc(change.Parties(), func(id entry.HolderID) bool { return slices.Contains(holders, id) })
	}
	var unsaved error
	for s.Next < size {
		err := c.scanOn(ctx, head, &s, size, pick)
		if err != nil && unsaved != nil {
			return nil, fmt.Errorf("%w; what was read could not be kept: %w", err, unsaved)
		}
		if err != nil {
			return nil, fmt.Errorf("%d of %d entries are read, and the next try goes on from there: %w", s.Next, size, err)
		}
		unsaved = saveScan(path, s)
	}
	return s.Found, nil
}

// loadScan returns an empty scan if the file is absent or damaged.
func loadScan(path string) (s scan) {
	file, err := os.ReadFile(path)
	if err != nil || len(file) < len(entry.Hash{}) {
		return scan{}
	}
	sum, body := entry.Hash(file), file[len(entry.Hash{}):]
	if sum != entry.Sum("", body) || json.Unmarshal(body, &s) != nil {
		return scan{}
	}
	return s
}

// saveScan writes a checksum, and then the scan as JSON.
func saveScan(path string, s scan) error {
	body, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := durable.Reporting.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	sum := entry.Sum("", body)
	return durable.Reporting.WriteFile(path, append(sum[:], body...), 0o600)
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
