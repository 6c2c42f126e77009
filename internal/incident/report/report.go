// Package report renders an audit's findings as one self-contained HTML page,
// with no outside resource. Only its search needs a script.
package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// File is the name of the report in an audit's directory.
const File = "report.html"

// The page stays one that a browser opens at once. The findings hold the rest.
const (
	maxCauses     = 200
	maxDependents = 20_000
	maxRows       = 1000
)

//go:embed report.html
var source string

func page(c explain.Case) *template.Template {
	return template.Must(template.New("report").Funcs(template.FuncMap{
		"n":       explain.Commas,
		"plural":  explain.Plural,
		"why":     c.Why,
		"when":    explain.During,
		"percent": func(part, whole uint64) float64 { return 100 * float64(part) / float64(max(whole, 1)) },
	}).Parse(source))
}

// Write saves the report in dir.
func Write(dir string, f *findings.Findings) error { return WriteRecovered(dir, f, nil) }

// WriteRecovered is Write for the findings of a recovery that has finished, with that certificate.
func WriteRecovered(dir string, f *findings.Findings, recovered *certificate.Verified) error {
	var b bytes.Buffer
	v := newView(f)
	v.Recovered = recovered
	if err := page(v.Case).Execute(&b, v); err != nil {
		return fmt.Errorf("rendering the report: %w", err)
	}
	return durable.WriteFile(filepath.Join(dir, File), b.Bytes(), 0o644)
}

type view struct {
	explain.Case
	// Recovered is nil until a recovery has acted on the findings.
	Recovered *certificate.Verified
	// Longest is the scale of the timeline.
	Longest                   uint64
	Causes                    []cause
	MoreCauses                int
	Board                     *board
	Search                    *search
	Repeated                  table
	Unsaved                   table
	ToReview                  table
	IrregularRows, StolenRows table
	Restored                  capped[findings.Document]
	Lost                      capped[findings.Document]
}

// RoutingRows are as many as the page shows.
func (v view) RoutingRows() []inforce.Undone { return v.Routing[:min(len(v.Routing), maxRows)] }

// IncompleteRows are the first few of IncompleteSets.
func (v view) IncompleteRows() []inforce.PagedSet {
	all := v.IncompleteSets()
	return all[:min(len(all), maxRows)]
}

// OverwrittenRows are as many as the page shows.
func (v view) OverwrittenRows() []findings.Overwritten {
	return v.Overwritten[:min(len(v.Overwritten), maxRows)]
}

type cause struct {
	Row        row
	Dependents table
}

type row struct {
	*findings.Change
	Words  string
	Logged string
}

// capped is the first Rows of Total.
type capped[T any] struct {
	Rows  []T
	Total int
}

type table = capped[row]

func (c *capped[T]) add(limit int, item func() T) {
	c.Total++
	if len(c.Rows) < limit {
		c.Rows = append(c.Rows, item())
	}
}

// More is how many rows are left out.
func (c capped[T]) More() int { return c.Total - len(c.Rows) }

func newView(f *findings.Findings) *view {
	v := &view{Case: explain.NewCase(f), Longest: f.Head.Size}
	for _, s := range f.Sources {
		v.Longest = max(v.Longest, s.Size)
	}
	v.groupByCause()
	v.Search = newSearch(v.Case)
	if f.Replayed {
		v.Board = newBoard(v.Case)
	}
	for i := range f.Unwitnessed {
		v.list(&v.Unsaved, &f.Unwitnessed[i], maxRows)
	}
	for i := range slices.Backward(f.Review) {
		v.list(&v.ToReview, &f.Review[i], maxRows)
		if f.Review[i].StolenApproval {
			v.list(&v.StolenRows, &f.Review[i], maxRows)
		}
	}
	for i := range f.Irregular {
		v.list(&v.IrregularRows, &f.Irregular[i], maxRows)
	}
	v.IrregularRows.Total, v.StolenRows.Total = f.Irregulars.Found, f.StolenApprovals
	v.ToReview.Total = max(v.ToReview.Total, int(f.Reviewable))
	v.Restored = capped[findings.Document]{f.Documents.Restored[:min(maxRows, len(f.Documents.Restored))], int(f.DocumentsRestored)}
	v.Lost = capped[findings.Document]{f.Documents.Missing[:min(maxRows, len(f.Documents.Missing))], f.DocumentsMissing}
	return v
}

func (v *view) list(t *table, c *findings.Change, limit int) {
	t.add(limit, func() row { return v.row(c) })
}

func (v *view) row(c *findings.Change) row { return row{c, v.Says(c), explain.During(v.When(c))} }

// groupByCause lists each dependent change under every root cause that it has.
func (v *view) groupByCause() {
	dependents := map[uint64][]*findings.Change{}
	var roots []*findings.Change
	for i := range v.Quarantine {
		c := &v.Quarantine[i]
		for _, index := range c.Causes {
			dependents[index] = append(dependents[index], c)
		}
	}
	for i := range v.Quarantine {
		switch c := &v.Quarantine[i]; {
		case c.Class == verdict.Superseded && len(dependents[c.Index]) == 0:
			v.list(&v.Repeated, c, maxRows)
		case c.Class != verdict.Dependent:
			roots = append(roots, c)
		}
	}
	slices.SortStableFunc(roots, func(a, b *findings.Change) int { return len(dependents[b.Index]) - len(dependents[a.Index]) })
	v.MoreCauses = max(0, len(roots)-maxCauses)
	room := maxDependents
	for _, root := range roots[:len(roots)-v.MoreCauses] {
		group := cause{Row: v.row(root)}
		for _, c := range dependents[root.Index] {
			v.list(&group.Dependents, c, max(room, 20))
		}
		room -= len(group.Dependents.Rows)
		v.Causes = append(v.Causes, group)
	}
}

// Count is how many changes are in the named class.
func (v *view) Count(name string) (int, error) {
	var class verdict.Class
	err := class.UnmarshalText([]byte(name))
	return v.Classes[class], err
}

// KeyName is a key's role, and its first digits.
func (v *view) KeyName(key sig.PublicKey) string { return keyName(v.Case, key) }
