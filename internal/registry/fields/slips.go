package fields

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// readNames lists the fields that RDAP, WHOIS or an export reads, and that have no standard.
var readNames = []string{"netname", "as-name", "org-name", "name", "address"}

var spreadsheetError = regexp.MustCompile(`^#(N/A|REF!|VALUE!|NAME\?|DIV/0!|NUM!|NULL!|SPILL!|#+)$`)

// CheckTyped is [Check] for a value that a person wrote. It also reports a spreadsheet's error in its place.
func CheckTyped(name, value string) error {
	if strings.HasPrefix(value, "#") && spreadsheetError.MatchString(value) {
		return fmt.Errorf("%s is %q, a spreadsheet's error; correct it or leave it empty", name, value)
	}
	return Check(name, value)
}

// CheckName reports a field name that readers ignore although it was surely meant as
// one that they interpret, such as net-name.
func CheckName(name string) error {
	squeeze := func(s string) string { return strings.ReplaceAll(s, "-", "") }
	for _, known := range slices.AppendSeq(slices.Clone(readNames), maps.Keys(standards)) {
		if name != known && squeeze(name) == squeeze(known) {
			return fmt.Errorf("RDAP and WHOIS clients do not know a field %q; name it %q", name, known)
		}
	}
	return nil
}
