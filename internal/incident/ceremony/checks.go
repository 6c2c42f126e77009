package ceremony

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/trust"
)

// A Checked is what a trustee's own last check made of a recovery's record.
type Checked string

// The outcomes. They are noted beside the trustee's ledger, so that signing offline can go by them.
const (
	Unchecked    Checked = ""
	CheckedRight Checked = "right"
	CheckedWrong Checked = "wrong"
)

const checksHeader = "cadastre checks v1\n"

func checksFile(ledger string) string { return ledger + ".checks" }

// NoteCheck records the outcome of a check.
func NoteCheck(ledger string, record trust.Statement, outcome Checked) error {
	file, err := readChecks(ledger)
	if err != nil {
		return err
	}
	line := durable.Stamp(fmt.Sprintf("%s %s", record.Digest(), outcome))
	return durable.WriteFile(checksFile(ledger), []byte(strings.TrimSpace(file)+"\n"+line), 0o644)
}

// LastCheck returns the outcome of the last check that was noted for a record.
func LastCheck(ledger string, record trust.Statement) (last Checked, _ error) {
	file, err := readChecks(ledger)
	for line := range strings.Lines(file) {
		if words := strings.Fields(line); len(words) > 1 && words[0] == record.Digest().String() {
			last = Checked(words[1])
		}
	}
	return last, err
}

func readChecks(ledger string) (string, error) {
	file, err := os.ReadFile(checksFile(ledger))
	if errors.Is(err, fs.ErrNotExist) {
		return checksHeader, nil
	}
	if err == nil && !strings.HasPrefix(string(file), checksHeader) {
		err = fmt.Errorf("%s does not start with %q: move it away, and check the record again", checksFile(ledger), strings.TrimSpace(checksHeader))
	}
	if err == nil {
		if err = checkNotedLines(checksFile(ledger), string(file)); err != nil {
			err = fmt.Errorf("%w: move the file away, and check the record again", err)
		}
	}
	return string(file), err
}
