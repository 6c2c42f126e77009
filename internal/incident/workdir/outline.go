package workdir

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/state"
)

// outlineFile, in an audit's directory, has the legitimate state without its records,
// which is all that most questions need. Its header names the whole state's root.
const (
	outlineFile   = "outline"
	outlineHeader = "cadastre audit outline 1 %s\n"
)

// WriteOutline only logs a failure, since the progress can stand in.
func WriteOutline(dir string, whole *state.State, log *progress.Log) {
	if f, _ := openOutline(dir, whole.Root()); f != nil {
		_ = f.Close() // it was only read
		return
	}
	err := durable.Stream(filepath.Join(dir, outlineFile), 0o644, func(w io.Writer) error {
		outline, err := whole.WithoutRecords()
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(w, outlineHeader, entry.Hash(whole.Root())); err != nil {
			return err
		}
		return outline.WriteSnapshot(w)
	})
	if err != nil {
		log.Printf("explain will take longer, since %s could not be kept: %v", outlineFile, err)
	}
}

// ReadOutline returns the state with this root, less its records, or nil if dir has no whole copy of that.
func ReadOutline(dir string, root entry.Hash) *state.State {
	f, r := openOutline(dir, root)
	if f == nil {
		return nil
	}
	defer f.Close()
	outline, err := state.ReadSnapshot(r)
	if err != nil {
		return nil
	}
	return outline
}

// openOutline returns the file, and a reader past its header, or nil unless it is of the state with this root.
func openOutline(dir string, root entry.Hash) (*os.File, *bufio.Reader) {
	f, _, err := durable.OpenRegular(filepath.Join(dir, outlineFile))
	if err != nil {
		return nil, nil
	}
	r := bufio.NewReaderSize(f, 1<<20)
	if header, _ := r.ReadSlice('\n'); string(header) != fmt.Sprintf(outlineHeader, root) {
		_ = f.Close() // it was only read
		return nil, nil
	}
	return f, r
}
