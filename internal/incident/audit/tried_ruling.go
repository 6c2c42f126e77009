package audit

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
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
	// Refused has the subjects of what a recovery refused it for losing. There it is no decision, but an open question.
	Refused []string `json:"refused,omitempty"`
	// Earlier are the rulings that have some decision which each later one loses.
	Earlier []TriedRuling `json:"earlier,omitempty"`
	remembered
}

// remembered is what a directory's note has besides its rulings.
type remembered struct {
	// Irregular are the decisions on all irregular changes that were tried and not taken back. It is nil in an earlier release's note.
	Irregular []findings.Decision `json:"irregular,omitzero"`
	// Undone has the entries that a replay voided by such a decision, which no file shows.
	Undone []rules.Stretch `json:"undone,omitempty"`
	// TakenBack is lifted only by a person's own flag, and never by a file or a dispute.
	TakenBack ruling.TakenBack `json:"retracted,omitempty"`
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

func undoneItem(index uint64) ruling.Item {
	return ruling.Item{Name: fmt.Sprint("undone:irregular@", index), Says: fmt.Sprintf("the undoing of entry %d by the decision to void the irregular changes", index)}
}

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
		isRefused := setOf(t.Refused)
		return slices.DeleteFunc(d.Loses(t.Draft.Beyond(epochs)), func(it ruling.Item) bool { return isRefused[it.Subject()] })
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
	for _, index := range d.Spares(t.Undone) {
		loss = append(loss, undoneItem(index))
	}
	for _, r := range t.TakenBack.ReversedBy(&d) {
		loss = append(loss, r.AsDecision())
	}
	return loss
}

// BarsToDisputes returns what no dispute may bring into the last ruling. A start that was moved by hand
// binds them before it is taken back, and so must what went with it, since the one name will cover both.
func (t TriedRuling) BarsToDisputes(epochs []rules.Epoch) ruling.TakenBack {
	bars := t.TakenBack
	for _, old := range t.Earlier {
		bars = bars.LettingGoByStarts(old.Draft.Beyond(epochs), t.Draft)
	}
	return bars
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
	// Amended, if set, is what a command has made Draft of. Only its flags can have reversed a retraction, since disputes heed those.
	Amended *ruling.Draft
	// RefusesLoss says that the command stops at a loss, and asks for the file that has every decision.
	RefusesLoss bool
	// Certified are the epochs so far.
	Certified []rules.Epoch
	// Log, which may be nil, is told if a damaged note is replaced.
	Log *progress.Log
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
		for _, r := range last.TakenBack.ReversedBy(g.Amended) {
			had[r.Name] = true
		}
		for _, r := range last.TakenBack.ReversedBy(&g.Draft) {
			named[r.AsDecision().Name] = !had[r.Name]
			// A later start voids what is noted as disowned, and a file from before the sparing may have that note.
			if r.Void != nil {
				if keys := g.Amended.DisownedWith(*r.Void); len(keys) > 0 && last.TakenBack.Spared(*r.Void, keys) {
					named[r.AsDecision().Name] = false
				}
			}
		}
	}
	return named
}

// after returns the note that follows last.
func (g Given) after(last TriedRuling) TriedRuling {
	named := g.named(last)
	lifted := slices.DeleteFunc(last.TakenBack.ReversedBy(&g.Draft), func(r ruling.Retraction) bool { return !named[r.AsDecision().Name] })
	m := remembered{Irregular: []findings.Decision{}, TakenBack: last.TakenBack.Lifting(lifted, g.Draft)}
	if g.Amended == nil { // a command's steps mark their own
		g.markPostponedByHand(last.rulings())
	}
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
		if len(lost) > 0 {
			m.TakenBack = m.TakenBack.With(old.Draft.Beyond(g.Certified), g.Draft)
		}
		m.TakenBack = m.TakenBack.LettingGo(old.Draft.Beyond(g.Certified), g.Draft)
	}
	m.TakenBack.MarkPostponed(&g.Draft)
	for _, decision := range []findings.Decision{findings.Keep, findings.Void} {
		if decision == g.Draft.Irregular || slices.Contains(last.Irregular, decision) && !named[irregularName(decision)] {
			m.Irregular = append(m.Irregular, decision)
		}
	}
	if slices.Contains(m.Irregular, findings.Void) {
		m.Undone = slices.Clone(last.Undone)
		for _, index := range g.Draft.Spares(last.Undone) {
			for i, s := range m.Undone {
				if named[undoneItem(index).Name] && s.Contains(index) {
					m.Undone[i].Except = slices.Sorted(slices.Values(append(slices.Clone(s.Except), index)))
				}
			}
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
	if g.RefusesLoss && g.Draft.RulesOnChanges() {
		for _, it := range next.LostBy(g.Draft, g.Certified) {
			next.Refused = append(next.Refused, it.Subject())
		}
	}
	return next
}

// markPostponedByHand marks each theft that begins later than in a tried ruling, though that has not been taken back yet.
// A start that its file already had when that was last given has not been edited, and keeps the mark that it had then.
func (g *Given) markPostponedByHand(tried []TriedRuling) {
	var own ruling.Draft
	var all []ruling.Draft
	for _, old := range tried {
		if all = append(all, old.Draft); old.File == g.File {
			own = old.Draft
		}
	}
	g.Draft.MarkPostponed(own, all)
}

// checkTakeBack refuses to take back what the ruling still decides, since only a person knows which of the two is meant.
func (g Given) checkTakeBack() error {
	for _, name := range g.TakeBack {
		if g.Draft.Has(name) || g.Draft.Irregular != "" && name == irregularName(g.Draft.Irregular) {
			return fmt.Errorf("--take-back names %s, and the ruling still has that decision: take it out of the file, and give that with --ruling, or else leave the name out", name)
		}
	}
	return nil
}

// Note records in dir what was given, and returns the note. If the given draft rules on any change, it
// is the note's, with each theft marked that a person has postponed. A damaged note is
// replaced, so without a ruling the caller must first see that it can be read. orProgress is as for ReadTriedRuling.
func (g Given) Note(dir string, orProgress bool) (_ TriedRuling, err error) {
	if g.File != "" {
		if g.File, err = filepath.Abs(g.File); err != nil {
			return TriedRuling{}, err
		}
	}
	g.Draft.Irregular = cmp.Or(g.Irregular, g.Draft.Irregular)
	if err := g.checkTakeBack(); err != nil {
		return TriedRuling{}, err
	}
	last, err := ReadTriedRuling(dir, orProgress)
	if err != nil && g.Log != nil {
		g.Log.Printf("WARNING: %v. It is replaced, so check that this ruling has every decision: what was tried or taken back here is no longer known", err)
	}
	next := g.after(last)
	return next, next.write(dir)
}

// noteUndone records what a hearing has voided, if that was by a decision which dir's note guards.
func noteUndone(dir string, h *ruling.Hearing) error {
	if cmp.Or(h.Irregular, h.Draft.Irregular) != findings.Void {
		return nil
	}
	tried, _ := ReadTriedRuling(dir, false) // whoever needs a damaged note reports it
	if !slices.Contains(tried.Irregular, findings.Void) {
		return nil
	}
	var undone []rules.Stretch
	decided := h.Draft.Decisions()
	for _, void := range h.Findings.Ruling.Void {
		if decided[void.Index] != findings.Void {
			undone = append(undone, rules.Stretch{First: void.Index, End: void.Index + 1})
		}
	}
	if s := h.Findings.Ruling.VoidIrregular; s != nil {
		undone = append(undone, *s)
	}
	isNoted := map[string]bool{}
	for _, s := range tried.Undone {
		isNoted[fmt.Sprint(s)] = true
	}
	if undone = slices.DeleteFunc(undone, func(s rules.Stretch) bool { return isNoted[fmt.Sprint(s)] }); len(undone) == 0 {
		return nil
	}
	tried.Undone = append(tried.Undone, undone...)
	return tried.write(dir)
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
	given := Given{Draft: a.Draft, File: a.RulingFile, Epoch: a.Chain.Current().Number, Certified: a.Chain.Effects(), Log: a.Log}
	switch a.Purpose {
	case ForQuestion: // whoever asks a question notes only what it writes
		return nil
	case ForOperator:
		given.Irregular, given.TakeBack = a.Irregular, a.TakeBack
	default: // a recovery notes its own
		given.Draft.Irregular = ""
	}
	isOperators := a.Purpose == ForOperator && a.RulingFile != ""
	if !isOperators && !a.Draft.RulesOnChanges() {
		if cmp.Or(given.Irregular, given.Draft.Irregular) == "" && len(given.TakeBack) == 0 {
			return nil
		}
		if _, err := ReadTriedRuling(a.Dir, false); err != nil {
			return fmt.Errorf("%w. It says which ruling was last tried here, so %s", err, GiveRulingAgain)
		}
	}
	noted, err := given.Note(a.Dir, false)
	if err != nil || !isOperators {
		return err
	}
	if err := a.Draft.CheckIsNew(given.Certified); err != nil {
		a.Log.Printf("WARNING: a new recovery would refuse this ruling: %v", err)
	}
	given.Draft.Irregular = cmp.Or(given.Irregular, given.Draft.Irregular)
	noted.WarnOfLoss(given, a.Log.Printf)
	return nil
}

// GiveRulingAgain is the way on where it is not known what was decided.
const GiveRulingAgain = "give --ruling again, or for none a file that has only {}"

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
	if left, err := saved.Peek(a.Dir); err == nil && !left.Draft.IsZero() && left.Tree.Size > a.Chain.Current().Record.Head.Size {
		return TriedRuling{Digest: left.Draft, Time: left.Read}.write(a.Dir)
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
		if tried.Irregular == nil && tried.Draft.Irregular != "" {
			tried.Irregular = []findings.Decision{tried.Draft.Irregular}
		}
		return *tried, nil
	}
	if left, err := saved.Peek(dir); err == nil && orProgress {
		return TriedRuling{Digest: left.Draft, Time: left.Read}, nil
	}
	return TriedRuling{}, nil
}
