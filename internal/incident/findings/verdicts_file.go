package findings

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/replay"
)

const (
	verdictsHeader = "cadastre audit verdicts 2 %s\n"
	fewVerdicts    = 10_000
	// rootlessHeader is that of release 0.3.0.
	rootlessHeader = "cadastre audit verdicts 1\n"
)

func (f *Findings) writeLedger(dir string) error {
	path := filepath.Join(dir, workdir.VerdictsFile)
	if f.ledger == nil && f.lines != nil {
		return nil // these findings were read from dir, and its file is theirs
	}
	if f.ledger == nil {
		return durable.Remove(path)
	}
	return durable.Stream(path, 0o644, func(w io.Writer) error {
		if _, err := fmt.Fprintf(w, verdictsHeader, f.QuarantineRoot); err != nil {
			return err
		}
		return f.ledger.Save(w)
	})
}

// readLedger opens VerdictsFile. Findings that list every verdict can do without it.
func (f *Findings) readLedger(dir string) error {
	file, _, err := durable.OpenRegular(filepath.Join(dir, workdir.VerdictsFile))
	if err == nil {
		f.lines, err = openLedger(file, f.QuarantineRoot, dir)
	}
	if err != nil && f.Unlisted > 0 {
		return fmt.Errorf("the findings in %s need its file %q, so run the audit again: %w", dir, workdir.VerdictsFile, err)
	}
	return nil
}

// openLedger takes over the file.
func openLedger(file *os.File, root entry.Hash, scratch string) (replay.Lines, error) {
	in := bufio.NewReaderSize(file, 1<<20)
	header, _ := in.ReadSlice('\n')
	if string(header) == fmt.Sprintf(verdictsHeader, root) {
		return replay.OpenLines(file, int64(len(header)))
	}
	defer file.Close()
	if string(header) == rootlessHeader {
		ledger, err := replay.LoadLedger(in, scratch)
		if err != nil {
			return nil, err
		}
		if ledger.Root() == root {
			return ledger, nil
		}
	}
	return nil, errors.New("it is of other findings")
}
