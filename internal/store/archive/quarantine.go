package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

const quarantineName = "quarantine"

var quarantineHeader = []byte(durable.Stamp("cadastre quarantine 1"))

// QuarantinePath is where the archive in dir keeps the latest recovery's verdicts.
func QuarantinePath(dir string) string { return filepath.Join(dir, quarantineName) }

// PutQuarantine durably stores a recovery's verdicts, a verdict.List or Store,
// from which replicas prove what it set aside.
func PutQuarantine(dir string, verdicts io.WriterTo) error {
	return WriteQuarantine(QuarantinePath(dir), verdicts)
}

// WriteQuarantine is PutQuarantine for a file of any name.
func WriteQuarantine(path string, verdicts io.WriterTo) error {
	return durable.Stream(path, 0o644, func(w io.Writer) error {
		if _, err := w.Write(quarantineHeader); err != nil {
			return err
		}
		_, err := verdicts.WriteTo(w)
		return err
	})
}

// OpenQuarantine opens a file that PutQuarantine wrote, at the start of its list.
func OpenQuarantine(path string) (*os.File, error) {
	f, _, err := segment.OpenRegular(path)
	if err != nil {
		return nil, err
	}
	header := make([]byte, len(quarantineHeader))
	if _, err := io.ReadFull(f, header); err != nil || !bytes.Equal(header, quarantineHeader) {
		return nil, errors.Join(fmt.Errorf("%s does not begin with %q", path, quarantineHeader), f.Close())
	}
	return f, nil
}

// ErrOtherVerdicts means that a file does not hold the verdicts that are wanted.
var ErrOtherVerdicts = errors.New("it does not hold the recovery's verdicts")

// LoadQuarantine returns the verdicts in such a file, from anyone, if they have
// this root. A long list is copied into the directory scratch.
func LoadQuarantine(path, scratch string, root entry.Hash) (*verdict.Store, error) {
	if empty := verdict.NewStore(scratch); empty.Root() == root {
		return empty, nil
	}
	// Hashing first keeps a false list from taking memory or disk.
	if !HasRoot(path, root) {
		return nil, fmt.Errorf("%s: %w", path, ErrOtherVerdicts)
	}
	list, err := copyVerdicts(path, scratch)
	if err != nil {
		return nil, fmt.Errorf("the verdicts in %s are sound, but cannot be copied into %s: make room there: %w", path, scratch, err)
	}
	if list.Root() != root { // The file has changed since.
		return nil, fmt.Errorf("%s: %w", path, ErrOtherVerdicts)
	}
	return list, nil
}

// HasRoot reports whether such a file holds the verdicts with this root.
func HasRoot(path string, root entry.Hash) bool {
	f, err := OpenQuarantine(path)
	if err != nil {
		return false
	}
	defer f.Close()
	found, _, err := verdict.ReadRoot(f)
	return err == nil && found == root
}

// ReadQuarantine returns the verdicts in one's own archive, or none if they are
// absent, malformed or of another version. Compare their root with the recovery's.
func ReadQuarantine(dir string) *verdict.Store {
	if store, err := copyVerdicts(QuarantinePath(dir), dir); err == nil {
		return store
	}
	return verdict.NewStore(dir)
}

// copyVerdicts reads such a file into a store that keeps a long list in scratch.
func copyVerdicts(path, scratch string) (*verdict.Store, error) {
	f, err := OpenQuarantine(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return verdict.ReadStore(f, scratch)
}

// copyQuarantine copies the verdicts of the chain's latest recovery, if from has them.
// If not, the node finds that it lacks them and asks the others.
func copyQuarantine(from, to string, chain *trust.Chain) error {
	recoveries := slices.DeleteFunc(chain.Records(0), func(r *trust.Record) bool { return r.Kind != trust.Recovery })
	for _, r := range recoveries { // After a restore, no node may have the earlier lists.
		if root := r.QuarantineRoot; KeepsQuarantine(from, root) {
			if err := durable.Copy(KeptQuarantinePath(from, root), KeptQuarantinePath(to, root)); err != nil {
				return err
			}
		}
	}
	if len(recoveries) == 0 || !HasRoot(QuarantinePath(from), recoveries[len(recoveries)-1].QuarantineRoot) {
		return nil
	}
	return durable.Copy(QuarantinePath(from), QuarantinePath(to))
}
