package ceremony

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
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

// A trustee may delete a line of the ledger, so each line has a checksum of its own. Those of releases up to 0.11.0 have none.
var (
	notedLine = regexp.MustCompile(`^(epoch \d+ after [0-9a-f]{64}: [0-9a-f]{64}(?: in registry [0-9a-f]{64})?|[0-9a-f]{64} (?:right|wrong))( [0-9a-f]{8})?$`)
	noRemark  = regexp.MustCompile(`[0-9a-f]{32}|[\x00-\x08\x0e-\x1f\x7f\x{fffd}]`)
)

// checkNotedLines refuses a ledger, or a list of checks, in which a line is damaged. Only text with no digest is a remark.
// Package regexp reads each byte that is not UTF-8 as U+FFFD.
func checkNotedLines(path, file string) error {
	for i, line := range strings.Split(file, "\n") {
		line = strings.TrimSpace(line)
		found := notedLine.FindStringSubmatch(line)
		if found == nil && noRemark.MatchString(line) || found != nil && found[2] != "" && durable.Stamp(found[1]) != line+"\n" {
			return fmt.Errorf("line %d of %s is damaged", i+1, path)
		}
	}
	return nil
}
