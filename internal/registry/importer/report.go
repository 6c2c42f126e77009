package importer

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
)

// The kinds of finding.
const (
	// Conflict is something that stops the import.
	Conflict = "conflict"
	// Orphan is an object that lies in no holder's numbers.
	Orphan = "orphan"
	// Duplicate is an object with the range or id of an earlier one.
	Duplicate = "duplicate"
	// Note is anything else that an operator should know.
	Note = "note"
)

// A Finding is something to know about one line.
type Finding struct {
	Place
	Kind    string `json:"kind"`
	Message string `json:"message"`
	// Loss is the name under which the operator accepts this, if it loses data.
	Loss string `json:"loss,omitempty"`
}

func (f Finding) String() string { return fmt.Sprintf("%s: %s: %s", f.Place, f.Kind, f.Message) }

// A File says what one input held.
type File struct {
	Path   string `json:"path"`
	Format string `json:"format"` // delegated, rpsl or manifest
	Items  int    `json:"items"`  // rows or objects
}

// Objects accounts for the RPSL objects: Read is the sum of the rest.
type Objects struct {
	Read          int `json:"read"`
	Holdings      int `json:"holdings"` // became a holding's own record
	Assignments   int `json:"assignments"`
	Organisations int `json:"organisations"`
	Routing       int `json:"routing"`    // routes, domains and AS sets
	Duplicates    int `json:"duplicates"` // kept inside, or identical to, another
	LeftOut       int `json:"left_out"`   // each is counted as a loss
	OtherClasses  int `json:"other_classes"`
}

// A Report says what an import holds, and what was found on the way.
type Report struct {
	Files    []File     `json:"files"`
	Holders  int        `json:"holders"`
	Holdings int        `json:"holdings"`
	Records  int        `json:"records"`
	Objects  Objects    `json:"objects"`
	Manifest entry.Hash `json:"manifest,omitzero"`
	Findings []Finding  `json:"findings"`
	// PeriodEnd is the last day that a delegated file's header says it covers, as YYYYMMDD, or "".
	PeriodEnd string `json:"-"`
	// Lost counts all that the registry does not keep as the files have it, in order of name.
	Lost []Loss `json:"losses"`
	// Decoded says what was read in another character set than UTF-8.
	Decoded Decoded `json:"decoded,omitzero"`
	// NotImported is Lost for other classes, by class.
	NotImported map[string]int `json:"not_imported,omitempty"`
	// Public lists the fields that enter the log.
	Public []fields.PublicField `json:"public_fields"`
	// Withheld is Lost for lines of personal data, by field.
	Withheld map[string]int `json:"withheld,omitempty"`
}

// Decoded counts the lines that --charset has changed, and gives the first, so that a person can see if the set is right.
type Decoded struct {
	Charset string `json:"charset"`
	Lines   int    `json:"lines"`
	First   Place  `json:"first"`
	Text    string `json:"text"`
}

func (r *Report) add(at Place, kind, format string, args ...any) {
	r.Findings = append(r.Findings, Finding{Place: at, Kind: kind, Message: fmt.Sprintf(format, args...)})
}

// sort puts conflicts first, and the findings of a kind in file order.
func (r *Report) sort() {
	rank := func(f Finding) int { return slices.Index([]string{Conflict, Orphan, Duplicate, Note}, f.Kind) }
	slices.SortStableFunc(r.Findings, func(a, b Finding) int {
		return cmp.Or(rank(a)-rank(b), strings.Compare(a.File, b.File), a.Line-b.Line)
	})
}

func (r *Report) countItem(item entry.Imported) {
	switch item.What {
	case entry.ImportHolder:
		r.Holders++
	case entry.ImportHolding:
		r.Holdings++
	case entry.ImportRecord:
		r.Records++
	case entry.ImportSet:
	}
}

// Count returns the number of findings of a kind.
func (r *Report) Count(kind string) (n int) {
	for _, f := range r.Findings {
		if f.Kind == kind {
			n++
		}
	}
	return n
}

// Print writes the first limit findings and a summary.
func (r *Report) Print(w io.Writer, limit int) {
	for _, f := range r.Findings[:min(limit, len(r.Findings))] {
		fmt.Fprintln(w, f)
	}
	if more := len(r.Findings) - limit; more > 0 {
		fmt.Fprintf(w, "... and %d more, which cadastre import --dry-run lists\n", more)
	}
	for _, f := range r.Files {
		unit := map[string]string{"delegated": "delegated rows", "rpsl": "RPSL objects", "manifest": "manifest items"}
		fmt.Fprintf(w, "%s: %d %s\n", f.Path, f.Items, unit[f.Format])
	}
	if d := r.Decoded; d.Lines > 0 {
		fmt.Fprintf(w, "Read as %s: %d lines, such as %s: %.80q\n", d.Charset, d.Lines, d.First, d.Text)
	}
	r.printPublic(w)
	PrintLosses(w, r.Lost)
	fmt.Fprintf(w, "Conflicts: %d, orphans: %d, duplicates: %d, notes: %d\n", r.Count(Conflict), r.Count(Orphan), r.Count(Duplicate), r.Count(Note))
	if r.Count(Conflict) > 0 {
		return
	}
	if o := r.Objects; o.Read > 0 {
		fmt.Fprintf(w, "Objects: %d = %d holdings' own records + %d assignments + %d organisations + %d routes, domains and sets + %d duplicates + %d left out + %d of other classes\n",
			o.Read, o.Holdings, o.Assignments, o.Organisations, o.Routing, o.Duplicates, o.LeftOut, o.OtherClasses)
	}
	fmt.Fprintf(w, "Holders: %d, holdings: %d, records: %d\nManifest: %s\n", r.Holders, r.Holdings, r.Records, r.Manifest)
}

func (r *Report) printPublic(w io.Writer) {
	var list []string
	for _, f := range r.Public {
		if f.Personal > 0 {
			list = append(list, fmt.Sprintf("%s (%d, %d personal)", f.Name, f.Values, f.Personal))
		} else {
			list = append(list, fmt.Sprintf("%s (%d)", f.Name, f.Values))
		}
	}
	if len(list) > 0 {
		fmt.Fprintf(w, "Public for good: %s\n", strings.Join(list, ", "))
	}
}

func (r *Report) String() string {
	var s strings.Builder
	r.Print(&s, 20)
	return s.String()
}

// A Refusal is the error for files that conflict.
type Refusal struct{ Report *Report }

func (e *Refusal) Error() string {
	first := e.Report.Findings[0]
	s := fmt.Sprintf("nothing was imported: %s: %s", first.Place, first.Message)
	if n := e.Report.Count(Conflict); n > 1 {
		s += fmt.Sprintf(" (cadastre import --dry-run lists all %d conflicts)", n)
	}
	return s
}
