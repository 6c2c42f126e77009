package exporter

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// The progress file is this line, with a checkpoint's epoch, size and root,
// and then the replay up to it. It is believed, so keep it on a clean machine.
const (
	progressFile   = "export-progress"
	progressHeader = "cadastre export progress 1 %d %d %x\n"
)

// Lock keeps other exports out of dir. Hold it from before Open until after Save, or a slow export
// would replace what a later one wrote. It locks a folder of its own, since an audit may share dir.
func Lock(dir string) (io.Closer, error) {
	lock := filepath.Join(dir, "export-lock")
	if err := durable.MkdirAll(lock, 0o755); err != nil {
		return nil, err
	}
	return durable.Lock(lock)
}

// Save keeps the replay of the last Export in dir, for Resume.
func (l *Log) Save(dir string) error {
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return durable.Stream(filepath.Join(dir, progressFile), 0o644, func(w io.Writer) error {
		_, err := fmt.Fprintf(w, progressHeader, l.head.Number.Epoch, l.head.Tree.Size, l.head.Tree.Root[:])
		return errors.Join(err, l.known.Save(w))
	})
}

// Resume lets Export go on from what Save left in dir, if anything. It fails
// if the copies would take a downstream system back, or onto another branch.
func (l *Log) Resume(dir string) error {
	path := filepath.Join(dir, progressFile)
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer f.Close()
	r := bufio.NewReaderSize(f, 1<<20)
	var at checkpoint.Number
	var root []byte
	if _, err := fmt.Fscanf(r, progressHeader, &at.Epoch, &at.Size, &root); err != nil || len(root) != len(entry.Hash{}) {
		return fmt.Errorf("%s is damaged or of an unknown version; delete it to start afresh", path)
	}
	switch {
	case l.head.Number.Less(at):
		return fmt.Errorf("the copies show only checkpoint %s, and %s was exported before (%s); add a fresher --source", l.head.Number, at, path)
	case slices.ContainsFunc(l.chain.Records(at.Epoch), (*trust.Record).GivesUp):
		return nil
	case !l.proven.Tree.Contains(at.Size, checkpoint.Hash(root)):
		return fmt.Errorf("checkpoint %s does not continue %s, which was exported before (%s); if both are of one registry, run cadastre audit",
			l.head.Number, at, path)
	}
	known, err := replay.Load(r)
	if err != nil || known.Size != at.Size {
		return errors.Join(fmt.Errorf("%s is damaged; delete it to start afresh", path), err)
	}
	l.known = known
	return nil
}
