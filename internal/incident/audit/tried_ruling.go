package audit

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/rules"
)

// A TriedRuling is the last ruling that any command was given in a directory, with what earlier ones decided and nobody took back.
// Only a person knows whether a file lacks a decision on purpose, so a decision is taken back by its name, and never by
// what a file holds or is called. See journal/rulings-as-decided.md.
// The findings cannot stand in for it, since the monitor or a plain audit replaces them. The zero value stands for no ruling.
type TriedRuling struct {
	Digest entry.Hash `json:"digest,omitzero"`
	Time   time.Time  `json:"time,omitzero"`
	// Draft is the ruling itself, which earlier releases did not always keep, and File is where it was read.
	Draft ruling.Draft `json:"draft,omitzero"`
	File  string       `json:"file,omitempty"`
	// Epoch, if an audit tried it, is the one that it would end.
	Epoch uint64 `json:"epoch,omitempty"`
	// Earlier are the rulings that have some decision which each later one loses.
	Earlier []TriedRuling `json:"earlier,omitempty"`
	remembered
}

// remembered is what a directory's note has besides its rulings.
type remembered struct {
	// Irregular are the decisions on all irregular changes that were tried and not taken back.
	Irregular []findings.Decision `json:"irregular,omitempty"`
	// TakenBack has the names of the items that were, so that a stale copy does not bring one back.
	TakenBack []string `json:"taken_back,omitempty"`
	// Starts has each theft's earliest start, or the one that a command last wrote. A file with a later one has postponed it.
	Starts []ruling.DraftTheft `json:"starts,omitempty"`
}

// verdictDigest covers the part of a draft whose lack no later step would notice. A recovery that
// lacks any other part, such as the entries to give up, is refused when it comes to need it.
func verdictDigest(d ruling.Draft) entry.Hash {
	return (&ruling.Draft{Stolen: d.Stolen, Void: d.Void, Keep: d.Keep, VoidIrregular: d.VoidIrregular}).Digest()
}

// A Loss is each decision that was tried, and that some ruling would go without.
type Loss []ruling.Item

// mostNamed is the most decisions that a message lists.
const mostNamed = 20

// Names returns what --take-back needs in order to accept the loss. A long one has one name, which fits no other loss.
func (l Loss) Names() (names []string) {
	for _, it := range l {
		names = append(names, it.Name)
	}
	if len(names) > mostNamed {
		return []string{fmt.Sprintf("these-%d:%.8x", len(names), sha256.Sum256([]byte(strings.Join(names, ","))))}
	}
	return names
}

func (l Loss) String() string {
	var says []string
	for _, it := range l[:min(len(l), mostNamed)] {
		says = append(says, it.Says)
	}
	if len(l) > mostNamed {
		says = append(says, fmt.Sprintf("and %d more, which %s has", len(l)-mostNamed, workdir.TriedRulingFile))
	}
	return strings.Join(says, "; ")
}

// WayOn tells how to keep the decisions, and how to take them back.
func (l Loss) WayOn() string {
	return "To keep them, give --ruling a file that has every decision. If they are to go, give audit or recover this ruling with --take-back " + strings.Join(l.Names(), ",")
}

func irregularName(decision findings.Decision) string { return "irregular:" + string(decision) }

func takingBackName(name string) string { return "no-" + name }

// rulings returns the rulings of a note, oldest first.
func (t TriedRuling) rulings() []TriedRuling {
	last := t
	last.Earlier, last.remembered = nil, remembered{}
	return slices.DeleteFunc(append(slices.Clone(t.Earlier), last), func(old TriedRuling) bool { return old.Digest.IsZero() })
}

// lostBy returns what d loses of this one ruling. What some epochs' rulings have is in force anyway.
func (t TriedRuling) lostBy(d ruling.Draft, epochs []rules.Epoch) []ruling.Item {
	switch {
	case t.Draft.RulesOnChanges():
		return d.Loses(t.Draft.Beyond(epochs))
	case t.Digest == verdictDigest(d) || t.Digest == d.Digest(): // the last, if progress stands in
		return nil
	}
	return []ruling.Item{{Name: fmt.Sprintf("ruling:%.8x", t.Digest[:]), Says: "a ruling of which an earlier release kept only the digest"}}
}

// LostBy returns what a recovery under d would go without.
func (t TriedRuling) LostBy(d ruling.Draft, epochs []rules.Epoch) (loss Loss) {
	listed := map[string]bool{}
	for _, old := range t.rulings() {
		where := fmt.Sprintf(" (in %s, at %s)", cmp.Or(old.File, "an unnamed file"), old.Time.Format(time.RFC3339))
		for _, it := range old.lostBy(d, epochs) {
			if !listed[it.Name] {
				loss, listed[it.Name], where = append(loss, ruling.Item{Name: it.Name, Says: it.Says + where}), true, ""
			}
		}
	}
	// A ruling that has no decision on irregular changes is refused when it comes to need one.
	for _, old := range t.Irregular {
		if d.Irregular != "" && d.Irregular != old {
			loss = append(loss, ruling.Item{Name: irregularName(old), Says: fmt.Sprintf("the decision to %s the irregular changes", old)})
		}
	}
	isTakenBack := setOf(t.TakenBack)
	for _, it := range d.Items() {
		if isTakenBack[it.Name] {
			loss = append(loss, ruling.Item{Name: takingBackName(it.Name), Says: "the taking back of " + it.Says})
		}
	}
	return loss
}

func setOf(names []string) map[string]bool {
	set := map[string]bool{}
	for _, name := range names {
		set[name] = true
	}
	return set
}

// A Given is what one command was told of the ruling.
type Given struct {
	Draft ruling.Draft
	// File and Epoch are as in TriedRuling.
	File  string
	Epoch uint64
	// Irregular is the flag, which takes the opposite decision back. TakeBack has the names of others.
	Irregular findings.Decision
	TakeBack  []string
	// Amended, if set, is what a command has made Draft of, by steps that named each decision which they changed.
	Amended *ruling.Draft
	// Certified are the epochs so far.
	Certified []rules.Epoch
}

// named returns the names of what is taken back from a note.
func (g Given) named(last TriedRuling) map[string]bool {
	named := setOf(g.TakeBack)
	if loss := last.LostBy(g.Draft, g.Certified); len(loss) > mostNamed && named[loss.Names()[0]] {
		for _, it := range loss {
			named[it.Name] = true
		}
	}
	for _, old := range last.Irregular {
		named[irregularName(old)] = named[irregularName(old)] || g.Irregular != "" && g.Irregular != old
	}
	if g.Amended != nil {
		had := map[string]bool{}
		for _, it := range g.Amended.Items() {
			had[it.Name] = true
		}
		for _, it := range g.Draft.Items() {
			named[takingBackName(it.Name)] = !had[it.Name]
		}
	}
	return named
}

// after returns the note that follows last.
func (g Given) after(last TriedRuling) TriedRuling {
	g.Draft.Irregular = cmp.Or(g.Irregular, g.Draft.Irregular)
	named, takenBack := g.named(last), setOf(last.TakenBack)
	maps.DeleteFunc(takenBack, func(name string, _ bool) bool { return named[takingBackName(name)] })
	var open []TriedRuling
	for _, old := range last.rulings() {
		lost := old.lostBy(g.Draft, g.Certified)
		isAmended := g.Amended != nil && len(old.lostBy(*g.Amended, g.Certified)) == 0
		// A ruling that is known by its digest alone must outlast a file that replaces nothing.
		isUnreplaced := len(lost) == 0 && !g.Draft.RulesOnChanges()
		if isUnreplaced || !isAmended && slices.ContainsFunc(lost, func(it ruling.Item) bool { return !named[it.Name] }) {
			open = append(open, old)
			continue
		}
		for _, it := range lost {
			takenBack[it.Name] = true
		}
	}
	m := remembered{TakenBack: slices.Sorted(maps.Keys(takenBack)), Starts: g.markPostponed(last)}
	for _, decision := range []findings.Decision{findings.Keep, findings.Void} {
		if decision == g.Draft.Irregular || slices.Contains(last.Irregular, decision) && !named[irregularName(decision)] {
			m.Irregular = append(m.Irregular, decision)
		}
	}
	// A file that has only, say, the entries to give up may have been written beside the ruling, and so does not become the last.
	if g.Draft.RulesOnChanges() {
		open = append(open, TriedRuling{Digest: verdictDigest(g.Draft), Time: time.Now(), Draft: g.Draft, File: g.File, Epoch: g.Epoch})
	}
	var next TriedRuling
	if n := len(open); n > 0 {
		next = open[n-1]
		next.Earlier = open[:n-1]
	}
	next.remembered = m
	return next
}

// markPostponed marks each theft that a person has postponed in a file, and returns the starts to compare the next file with.
func (g *Given) markPostponed(last TriedRuling) []ruling.DraftTheft {
	known := ruling.Draft{Stolen: slices.Clone(last.Starts)}
	learn := func(d ruling.Draft, replaces func(ruling.DraftTheft) bool) {
		for _, theft := range d.Stolen {
			start := ruling.DraftTheft{Key: theft.Key, From: theft.From, Since: theft.Since, Postponed: theft.Postponed}
			if old := known.TheftOf(theft.Key); old == nil {
				known.Stolen = append(known.Stolen, start)
			} else if replaces(theft) {
				*old = start
			}
		}
	}
	learn(last.Draft, func(ruling.DraftTheft) bool { return false }) // an earlier release noted no starts
	if g.Amended == nil {
		g.Draft.MarkPostponed(known)
	}
	learn(g.Draft, func(theft ruling.DraftTheft) bool { return g.Amended != nil || !theft.Postponed })
	return known.Stolen
}

// Note records in dir what was given, and returns the note. If the given draft rules on any change, it
// is the note's, with each theft marked that a person has postponed. orProgress is as for ReadTriedRuling.
func (g Given) Note(dir string, orProgress bool) (_ TriedRuling, err error) {
	if g.File != "" {
		if g.File, err = filepath.Abs(g.File); err != nil {
			return TriedRuling{}, err
		}
	}
	last, _ := ReadTriedRuling(dir, orProgress) // a damaged note is replaced, which is what its error asks for
	next := g.after(last)
	return next, next.write(dir)
}

// ForgetTriedRulings leaves dir with no decision, for the next incident.
func ForgetTriedRulings(dir string) error { return TriedRuling{}.write(dir) }

func (t TriedRuling) write(dir string) error {
	t.Time = t.Time.UTC().Truncate(time.Second)
	return workdir.WriteJSON(dir, workdir.TriedRulingFile, t, 0o644)
}

// noteTriedRuling records the audit's ruling, and warns an operator of what a recovery would say to it.
func (a *Auditor) noteTriedRuling() error {
	if err := a.beginNote(); err != nil {
		return err
	}
	given := Given{Draft: a.Draft, File: a.RulingFile, Epoch: a.Chain.Current().Number, Certified: a.Chain.Effects()}
	switch a.Purpose {
	case ForQuestion: // whoever asks a question notes only what it writes
		return nil
	case ForOperator:
		given.Irregular, given.TakeBack = a.Irregular, a.TakeBack
	default: // a recovery notes its own
		given.Draft.Irregular = ""
	}
	if !a.Draft.RulesOnChanges() && cmp.Or(given.Irregular, given.Draft.Irregular) == "" && len(given.TakeBack) == 0 {
		return nil
	}
	noted, err := given.Note(a.Dir, false)
	if err != nil || a.Purpose != ForOperator || a.RulingFile == "" {
		return err
	}
	if err := a.Draft.CheckIsNew(given.Certified); err != nil {
		a.Log.Printf("WARNING: a new recovery would refuse this ruling: %v", err)
	}
	given.Draft.Irregular = cmp.Or(given.Irregular, given.Draft.Irregular)
	noted.WarnOfLoss(given, a.Log.Printf)
	return nil
}

// WarnOfLoss tells if a recovery under what was given would be refused for what it loses.
func (t TriedRuling) WarnOfLoss(g Given, printf func(string, ...any)) {
	if loss := t.LostBy(g.Draft, g.Certified); len(loss) > 0 {
		printf("WARNING: recover will refuse this ruling, which goes without decisions that were tried here: %s. %s", loss, loss.WayOn())
	}
}

// beginNote keeps the ruling that an earlier release tried in this epoch, since only the progress that this audit
// replaces has it. An audit with a ruling leaves a note in any case, lest its own progress be taken for such.
func (a *Auditor) beginNote() error {
	if _, err := os.Lstat(filepath.Join(a.Dir, workdir.TriedRulingFile)); err == nil {
		return nil
	}
	if progress, err := saved.Peek(a.Dir); err == nil && !progress.Draft.IsZero() && progress.Tree.Size > a.Chain.Current().Record.Head.Size {
		return TriedRuling{Digest: progress.Draft, Time: progress.Read}.write(a.Dir)
	}
	if a.Draft.Digest().IsZero() {
		return nil
	}
	return TriedRuling{}.write(a.Dir)
}

// ReadTriedRuling returns what Given.Note last recorded. Releases up to 0.14.0 recorded nothing. If
// orProgress is set, the ruling under which such a release saved its progress stands in.
func ReadTriedRuling(dir string, orProgress bool) (TriedRuling, error) {
	var tried *TriedRuling
	if err := workdir.ReadJSON(dir, workdir.TriedRulingFile, &tried); err != nil {
		return TriedRuling{}, err
	}
	if tried != nil {
		return *tried, nil
	}
	if progress, err := saved.Peek(dir); err == nil && orProgress {
		return TriedRuling{Digest: progress.Draft, Time: progress.Read}, nil
	}
	return TriedRuling{}, nil
}
