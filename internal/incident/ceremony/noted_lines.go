package ceremony

import (
	"fmt"
	"regexp"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
)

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
