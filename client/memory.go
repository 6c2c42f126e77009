package client

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client/internal/headfile"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/trust"
)

const memoryVersion = 1

// DefaultDir returns where a client keeps its memory unless told otherwise:
// $CADASTRE_MEMORY, or cadastre under $XDG_STATE_HOME or ~/.local/state.
func DefaultDir() (string, error) {
	if dir := os.Getenv("CADASTRE_MEMORY"); dir != "" {
		return dir, nil
	}
	if dir := os.Getenv("XDG_STATE_HOME"); dir != "" {
		return filepath.Join(dir, "cadastre"), nil
	}
	home, err := os.UserHomeDir()
	if err != nil {
		u, userErr := user.Current()
		if userErr != nil {
			return "", fmt.Errorf("there is nowhere to remember checkpoints (%w); set CADASTRE_MEMORY to a directory", err)
		}
		home = u.HomeDir
	}
	return filepath.Join(home, ".local", "state", "cadastre"), nil
}

// memory is one registry's directory, and the form in which its head is stored there.
type memory struct {
	*headfile.File
	dir     string
	trusted *trust.Chain
}

type memoryFile struct {
	Version int             `json:"version"`
	Records []*trust.Record `json:"records"`
	Head    api.Head        `json:"head"`
}

func openMemory(dir string, chain *trust.Chain) (_ *memory, err error) {
	if dir == "" {
		if dir, err = DefaultDir(); err != nil {
			return nil, err
		}
	}
	id := chain.ID()
	m := &memory{dir: filepath.Join(dir, hex.EncodeToString(id[:16])), trusted: chain}
	if err := durable.Reporting.MkdirAll(m.dir, 0o700); err != nil {
		return nil, fmt.Errorf("making a place to remember checkpoints: %w; set CADASTRE_MEMORY to a writable directory", err)
	}
	m.File = headfile.In(m.dir)
	return m, nil
}

// load returns the head on disk, or nil if there is none that this process has not already read or written.
func (m *memory) load() (h *Head, _ error) {
	err := m.Load(func(file []byte) (err error) {
		h, err = m.parse(file)
		return err
	})
	if err != nil {
		return nil, err
	}
	return h, nil
}

func (m *memory) parse(file []byte) (*Head, error) {
	var saved memoryFile
	if err := json.Unmarshal(file, &saved); err != nil {
		return nil, err
	}
	if saved.Version != memoryVersion {
		return nil, fmt.Errorf("it has version %d, and this program reads only %d", saved.Version, memoryVersion)
	}
	if saved.Head.Checkpoint == nil || slices.Contains(saved.Records, nil) {
		return nil, errors.New("a part of it is missing")
	}
	chain, err := m.trusted.Extend(saved.Records...)
	if err != nil {
		return nil, err
	}
	verified, err := chain.Verify(saved.Head.Checkpoint)
	if err != nil {
		return nil, err
	}
	return newFloor(chain, verified, saved.Head)
}

func (m *memory) save(h *Head) error {
	return m.Save(memoryFile{memoryVersion, h.chain.Records(1), h.wire})
}
