package findings

import (
	"fmt"
	"io"
	"strconv"

	"meridian.example/cadastre/verdict"
)

// UndecidedRevivals names the revived forgeries that nobody has agreed to, or is empty.
func (f *Findings) UndecidedRevivals() string {
	if f.RevivedUndecided == 0 {
		return ""
	}
	var indexes []string
	for i := range f.Revived {
		if c := &f.Revived[i]; c.Decision == "" {
			indexes = append(indexes, strconv.FormatUint(c.Index, 10))
		}
	}
	return fmt.Sprintf("%s changes that %s without the ruling take effect under it: entries %s", f.countRevived(f.RevivedUndecided), f.whatIsRevived(), FirstFew(indexes))
}

// countRevived puts a count in words. The search stops once the list is full.
func (f *Findings) countRevived(n int) string {
	if f.RevivedUntried && len(f.Revived) == verdict.MaxListed {
		return fmt.Sprint(n, " or more")
	}
	return strconv.Itoa(n)
}

func (f *Findings) whatIsRevived() string {
	if f.RevivedUntried {
		return "fail, or could not be tried and so may be forgeries,"
	}
	return "are forgeries, or otherwise fail,"
}

// WriteRevived lists the first of the forgeries that the ruling makes valid, if there are any.
func (f *Findings) WriteRevived(w io.Writer) {
	const most = 30
	if len(f.Revived) > 0 {
		fmt.Fprintf(w, "REVIVED:     %s changes STAND under the ruling, and %s without it\n", f.countRevived(len(f.Revived)), f.whatIsRevived())
	}
	for i := range min(most, len(f.Revived)) {
		fmt.Fprintf(w, "             %s\n", f.Revived[i].Describe())
	}
}
