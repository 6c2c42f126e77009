package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/verdict"
)

const quarantineName = "quarantine"

var quarantineHeader = []byte(durable.Stamp("cadastre quarantine 1"))

// QuarantinePath is where the archive in dir keeps the latest recovery's verdicts.
func QuarantinePath(dir string) string { return filepath.Join(dir, quarantineName) }

// PutQuarantine durably stores a recovery's verdicts, a verdict.List or Store,
// from which replicas prove what it set aside.
func PutQuarantine(dir string, verdicts io.WriterTo) error {
	return durable.Stream(QuarantinePath(dir), 0o644, func(w io.Writer) error {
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

// LoadQuarantine returns the verdicts in such a file, or none if they are absent,
// malformed or of another version. Compare their root with the recovery's. A long
// list is copied into the directory scratch.
func LoadQuarantine(path, scratch string) *verdict.Store {
	if f, err := OpenQuarantine(path); err == nil {
		defer f.Close()
		if store, err := verdict.ReadStore(f, scratch); err == nil {
			return store
		}
	}
	return verdict.NewStore(scratch)
}

// ReadQuarantine is LoadQuarantine for one's own archive.
func ReadQuarantine(dir string) *verdict.Store { return LoadQuarantine(QuarantinePath(dir), dir) }

func linkQuarantine(from, to string) error {
	if err := durable.Link(QuarantinePath(from), QuarantinePath(to)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
