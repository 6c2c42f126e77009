package reconcile

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/rules"
)

// The names under which an operator accepts what Plan.Check refuses.
const (
	LossLarge   = "large"
	LossNewer   = "newer-rows"
	LossMissing = "missing-objects"
	LossSource  = "former-source"
)

// Losses counts what a plan takes away. A dump that is well formed may still be
// partial, old or another registry's, and only the size of these shows that.
type Losses struct {
	// Holdings are those of custodial holders that lose numbers, and Free those of the pool whose numbers leave the registry.
	Holdings Share `json:"holdings"`
	Free     Share `json:"free"`
	// Records are deleted or lose a field. They are counted by RPSL class, since a dump may
	// have a file for each, and the whole of one may be a small share of all records.
	Records map[string]Share `json:"records"`
	// Holders lose a field.
	Holders Share `json:"holders"`
	// missing counts the records and holders that the dump lacks an object of, and firstMissing names one.
	missing      int
	firstMissing string
	// mayBeCut means that some file does not show where it ends.
	mayBeCut bool
	hasDump  bool
}

func newLosses(files *importer.Result) Losses {
	hasDump := slices.ContainsFunc(files.Report.Files, func(f importer.File) bool { return f.Format == "rpsl" })
	return Losses{Records: map[string]Share{}, mayBeCut: !files.Whole, hasDump: hasDump}
}

// noteMissing counts an object unless the files show that it was deleted. Delegated files
// alone show that for a registry which follows nothing else, but not for an object that was imported.
func (l *Losses) noteMissing(what string, last rules.Write) {
	if !l.mayBeCut && (l.hasDump || !isImport(last)) {
		return
	}
	if l.missing++; l.missing == 1 {
		l.firstMissing = what
	}
}

// CheckWhole refuses to take objects for deleted that may only have been cut off. RPSL has no count, so a dump that stops between two is well formed.
func (l Losses) CheckWhole() error {
	if l.missing == 0 {
		return nil
	}
	return fmt.Errorf("nothing was sent, since %d record(s) or holder(s), such as %s, would lose an object, and an RPSL dump is left out, or does not show that it is whole. "+
		"Have the job that writes each dump add the last line %q once it has succeeded; or check these files, and give --accept-loss %s", l.missing, l.firstMissing, rpsl.EndMark, LossMissing)
}

// countRecord counts a record once in each class that it has a field of.
func (l *Losses) countRecord(name entry.Name, stored rules.Table, isWanted bool, edits map[string]string) {
	isCounted := isWanted || stored.Get(rpsl.FieldStatus) == ""
	lostByClass := map[string]bool{}
	for f := range stored.Rows() {
		class, isRouting := routes.ClassOfField(name.Range.Family, string(f.Name))
		if !isRouting && isCounted {
			class = rpsl.Class(name.Range.Family)
		}
		if value, edited := edits[string(f.Name)]; class != "" && len(f.Value) > 0 {
			lostByClass[class] = lostByClass[class] || edited && value == ""
		}
	}
	l.countClasses(lostByClass)
}

func (l *Losses) countClasses(lostByClass map[string]bool) {
	for class, lost := range lostByClass {
		share := l.Records[class]
		share.count(lost)
		l.Records[class] = share
	}
}

func (l *Losses) addRecords(other Losses) {
	for class, more := range other.Records {
		share := l.Records[class]
		l.Records[class] = Share{share.Lost + more.Lost, share.Of + more.Of}
	}
}

// A Share is how many of some things are lost.
type Share struct {
	Lost int `json:"lost"`
	Of   int `json:"of"`
}

func (s *Share) count(lost bool) {
	s.Of++
	if lost {
		s.Lost++
	}
}

// isLarge reports whether more is lost than ordinary business takes. It allows one in twenty, about five times what
// AFRINIC's holders lost in 566 days. In a small registry a few changes are more than that, so it also allows ten, but not most.
func (s Share) isLarge() bool { return s.Lost > max(s.Of/20, min(10, s.Of/2), 1) }

// Check refuses an unusually large loss.
func (l Losses) Check() error {
	var large []string
	note := func(s Share, what string) {
		if s.isLarge() {
			large = append(large, fmt.Sprintf("%d of %d %s", s.Lost, s.Of, what))
		}
	}
	note(l.Holdings, "custodial holdings would lose numbers")
	note(l.Free, "holdings of the pool would leave the registry")
	for _, class := range slices.Sorted(maps.Keys(l.Records)) {
		note(l.Records[class], class+" records would be deleted or lose a field")
	}
	note(l.Holders, "holders would lose a field")
	if len(large) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was sent, since the loss is unusually large: %s. Check that the files are whole, current and all there; if they are, give --accept-loss %s",
		strings.Join(large, "; "), LossLarge)
}
