// Package report renders an audit's findings as one self-contained HTML page,
// with no script and no outside resource.
package report

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"path/filepath"
	"slices"
	"strconv"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/audit/explain"
	"meridian.example/cadastre/internal/durable"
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

func page() *template.Template {
	return template.Must(template.New("report").Funcs(template.FuncMap{
		"n":       commas,
		"why":     explain.Why,
		"when":    when,
		"percent": func(part, whole uint64) float64 { return 100 * float64(part) / float64(max(whole, 1)) },
	}).Parse(source))
}

// Write saves the report in dir.
func Write(dir string, f *audit.Findings) error {
	var b bytes.Buffer
	if err := page().Execute(&b, newView(f)); err != nil {
		return fmt.Errorf("rendering the report: %w", err)
	}
	return durable.WriteFile(filepath.Join(dir, File), b.Bytes(), 0o644)
}

type view struct {
	explain.Case
	// Longest is the scale of the timeline.
	Longest                   uint64
	Causes                    []cause
	MoreCauses                int
	Affected                  capped[*affected]
	Repeated                  table
	Unsaved                   table
	ToReview                  table
	IrregularRows, StolenRows table
	Restored                  capped[audit.Document]
	Lost                      capped[audit.Document]
}

type cause struct {
	Row        row
	Dependents table
}

type row struct {
	*audit.Change
	Words string
}

// capped is the first Rows of Total.
type capped[T any] struct {
	Rows  []T
	Total int
}

type table = capped[row]

func (c *capped[T]) add(limit int, item func() T) {
	if c.Total++; len(c.Rows) < limit {
		c.Rows = append(c.Rows, item())
	}
}

// More is how many rows are left out.
func (c capped[T]) More() int { return c.Total - len(c.Rows) }

type affected struct {
	ID entry.HolderID
	audit.Holder
	// Sold counts the undone transfers from it, and Bought those to it.
	Sold, Bought, Other int
}

func newView(f *audit.Findings) *view {
	v := &view{Case: explain.NewCase(f), Longest: f.Head.Size}
	for _, s := range f.Sources {
		v.Longest = max(v.Longest, s.Size)
	}
	v.groupByCause()
	v.tallyHolders()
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
	v.Restored = capped[audit.Document]{f.Documents.Restored[:min(maxRows, len(f.Documents.Restored))], int(f.DocumentsRestored)}
	v.Lost = capped[audit.Document]{f.Documents.Missing[:min(maxRows, len(f.Documents.Missing))], f.DocumentsMissing}
	return v
}

func (v *view) list(t *table, c *audit.Change, limit int) {
	t.add(limit, func() row { return row{c, v.Says(c)} })
}

// groupByCause lists each dependent change under every root cause that it has.
func (v *view) groupByCause() {
	dependents := map[uint64][]*audit.Change{}
	var roots []*audit.Change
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
	slices.SortStableFunc(roots, func(a, b *audit.Change) int { return len(dependents[b.Index]) - len(dependents[a.Index]) })
	v.MoreCauses = max(0, len(roots)-maxCauses)
	room := maxDependents
	for _, root := range roots[:len(roots)-v.MoreCauses] {
		group := cause{Row: row{root, v.Says(root)}}
		for _, c := range dependents[root.Index] {
			v.list(&group.Dependents, c, max(room, 20))
		}
		room -= len(group.Dependents.Rows)
		v.Causes = append(v.Causes, group)
	}
}

func (v *view) tallyHolders() {
	tally := map[entry.HolderID]*affected{}
	var all []*affected
	for i := range v.Quarantine {
		c := &v.Quarantine[i]
		for n, id := range c.Parties {
			if tally[id] == nil {
				tally[id] = &affected{ID: id, Holder: v.Holders[id]}
				all = append(all, tally[id])
			}
			switch a := tally[id]; {
			case c.Op != entry.CodeTransfer.String() || c.Class == verdict.Superseded:
				a.Other++
			case n == 0:
				a.Sold++
			default:
				a.Bought++
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *affected) int {
		return cmp.Compare(b.Sold+b.Bought+b.Other, a.Sold+a.Bought+a.Other)
	})
	v.Affected = capped[*affected]{all[:min(maxRows, len(all))], len(all)}
}

// Count is how many changes are in the named class.
func (v *view) Count(name string) (int, error) {
	var class verdict.Class
	err := class.UnmarshalText([]byte(name))
	return v.Classes[class], err
}

func commas(n any) string {
	s := fmt.Sprint(n)
	if _, err := strconv.ParseUint(s, 10, 64); err == nil {
		for i := len(s) - 3; i > 0; i -= 3 {
			s = s[:i] + "," + s[i:]
		}
	}
	return s
}

func when(p audit.Period) string {
	const layout = "2006-01-02 15:04:05"
	after, before := p.After.UTC().Format(layout), p.Before.UTC().Format(layout)
	switch {
	case p.After.IsZero() && p.Before.IsZero():
		return ""
	case after == before:
		return "at " + after + " UTC"
	case p.After.IsZero():
		return "before " + before + " UTC"
	case p.Before.IsZero():
		return "after " + after + " UTC"
	}
	return "between " + after + " and " + before + " UTC"
}
