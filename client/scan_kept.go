package client

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
)

const (
	// searchesDir has a file for each change that the log was searched for.
	searchesDir = "searches"
	// searchLife is how long such a file is kept after its scan last gained anything.
	searchLife = 30 * 24 * time.Hour
)

// scanKept returns the changes that pick takes, from entry first up to end. A long log takes more than
// one call, so a file of the client's memory keeps what has been read. Its name must depend on first,
// on pick, and on head's context: until the next recovery, which changes that, the log only grows.
func (c *Client) scanKept(ctx context.Context, head *Head, name string, first, end uint64, pick picker) ([]scanned, error) {
	path := filepath.Join(c.memory.dir, name)
	s := loadScan(path)
	s.Next = max(s.Next, first)
	var unsaved error
	for s.Next < end {
		err := c.scanOn(ctx, head, &s, end, pick)
		if err != nil && unsaved != nil {
			return nil, fmt.Errorf("%w; what was read could not be kept: %w", err, unsaved)
		}
		if err != nil {
			return nil, fmt.Errorf("%d of %d entries are read, and the next try goes on from there: %w", s.Next-first, end-first, err)
		}
		unsaved = saveScan(path, s)
	}
	// An earlier call may have read further.
	return slices.DeleteFunc(s.Found, func(found scanned) bool { return found.Index >= end }), nil
}

// forgetOldSearches ignores errors: a file that stays only takes room.
func (c *Client) forgetOldSearches() {
	dir := filepath.Join(c.memory.dir, searchesDir)
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if info, err := file.Info(); err == nil && time.Since(info.ModTime()) > searchLife {
			_ = os.Remove(filepath.Join(dir, file.Name()))
		}
	}
}

// loadScan returns an empty scan if the file is absent or damaged.
func loadScan(path string) (s scan) {
	file, err := durable.ReadFile(path)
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
