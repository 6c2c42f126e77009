package audit

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/rules"
)

// A TriedRuling is the last ruling that any command was given in a directory, with what earlier ones decided and nobody took back.
// A decision is taken back by an edit of its file, or by an empty ruling. See journal/rulings-as-decided.md.
// The findings cannot stand in for it, since the monitor or a plain audit replaces them. The zero value stands for no ruling.
type TriedRuling struct {
	Digest entry.Hash `json:"digest,omitzero"`
	Time   time.Time  `json:"time,omitzero"`
	// Draft is the ruling itself, which earlier releases did not always keep, and File is where it was read.
	Draft ruling.Draft `json:"draft,omitzero"`
	File  string       `json:"file,omitempty"`
	// Epoch, if an audit tried it, is the one that it would end.
	Epoch uint64 `json:"epoch,omitempty"`
	// Earlier are the rulings that have some decision which each later one lacks.
	Earlier []TriedRuling `json:"earlier,omitempty"`
}

// verdictDigest covers the part of a draft whose lack no later step would notice. A recovery that
// lacks any other part, such as the entries to give up, is refused when it comes to need it.
func verdictDigest(d ruling.Draft) entry.Hash {
	return (&ruling.Draft{Stolen: d.Stolen, Void: d.Void, Keep: d.Keep, VoidIrregular: d.VoidIrregular}).Digest()
}

// LeftOutOf says in words what a recovery under d would leave out, or is "". What some epochs' rulings have is in force anyway.
func (t TriedRuling) LeftOutOf(d ruling.Draft, epochs []rules.Epoch) string {
	isKnown, undone := t.Draft.RulesOnChanges(), t.Draft.Beyond(epochs)
	isSame := t.Digest == verdictDigest(d) || t.Digest == d.Digest() // the last, if progress stands in
	if !t.Digest.IsZero() && !isSame && (!isKnown || undone.RulesOnChanges()) {
		return t.describe(d.Lacks(undone))
	}
	for _, old := range t.Earlier {
		if lacking := d.Lacks(old.Draft.Beyond(epochs)); len(lacking) > 0 || !old.Draft.RulesOnChanges() {
			return old.describe(lacking)
		}
	}
	return ""
}

func (t TriedRuling) describe(lacking []string) string {
	text := fmt.Sprintf("%s, at %s", cmp.Or(t.File, "an unnamed file"), t.Time.Format(time.RFC3339))
	if len(lacking) > 0 {
		text += ", with " + findings.FirstFew(lacking)
	}
	return text
}

// after returns t as the ruling that was tried after last.
func (t TriedRuling) after(last TriedRuling) TriedRuling {
	for _, old := range append(last.Earlier, last) {
		old.Earlier = nil
		var isSettled bool
		if old.Draft.RulesOnChanges() {
			isSettled = len(t.Draft.Lacks(old.Draft)) == 0 || old.File == t.File && t.Draft.MayBeEditOf(old.Draft)
		} else { // Of a ruling that an earlier release noted, there may be only the digest.
			isSettled = old.Digest.IsZero() || old.Digest == t.Digest || len(t.Draft.Stolen) > 0
		}
		if !isSettled && !t.Digest.IsZero() {
			t.Earlier = append(t.Earlier, old)
		}
	}
	return t
}

// NoteTriedRuling records that a person has given t.Draft in dir, and returns the note, whose draft
// has each theft marked that the person has postponed by editing the file. An empty draft withdraws every ruling.
func NoteTriedRuling(dir string, t TriedRuling) (TriedRuling, error) { return t.note(dir, true) }

// NoteAmendedRuling records that a command has amended the ruling in a file, and has marked what it postponed.
func NoteAmendedRuling(dir string, t TriedRuling) error {
	_, err := t.note(dir, false)
	return err
}

func (t TriedRuling) note(dir string, byHand bool) (_ TriedRuling, err error) {
	if t.File != "" {
		if t.File, err = filepath.Abs(t.File); err != nil {
			return t, err
		}
	}
	t.Digest, t.Time = verdictDigest(t.Draft), time.Now().UTC()
	last, _ := ReadTriedRuling(dir, false) // a damaged note is replaced, which is what its error asks for
	for _, old := range append(last.Earlier, last) {
		if byHand && old.File == t.File {
			t.Draft.MarkPostponed(old.Draft)
		}
	}
	t = t.after(last)
	return t, t.write(dir)
}

func (t TriedRuling) write(dir string) error {
	t.Time = t.Time.UTC().Truncate(time.Second)
	return workdir.WriteJSON(dir, workdir.TriedRulingFile, t, 0o644)
}

// noteTriedRuling records the audit's ruling, if that rules on any change, or is an empty file. Otherwise it keeps the one
// that an earlier release tried in this epoch, since only the progress that this audit replaces has it.
func (a *Auditor) noteTriedRuling() error {
	current := a.Chain.Current()
	given := TriedRuling{Draft: a.Draft, File: a.RulingFile}
	if a.Draft.RulesOnChanges() {
		given.Epoch = current.Number
	}
	withdraws := a.Purpose == ForOperator && a.RulingFile != "" && a.Draft.Digest().IsZero()
	if withdraws || a.Draft.RulesOnChanges() && a.Purpose != ForQuestion { // whoever asks a question notes only what it writes
		_, err := NoteTriedRuling(a.Dir, given)
		return err
	}
	if _, err := os.Lstat(filepath.Join(a.Dir, workdir.TriedRulingFile)); err == nil {
		return nil
	}
	if progress, err := saved.Peek(a.Dir); err == nil && !progress.Draft.IsZero() && progress.Tree.Size > current.Record.Head.Size {
		return TriedRuling{Digest: progress.Draft, Time: progress.Read}.write(a.Dir)
	}
	return nil
}

// ReadTriedRuling returns what NoteTriedRuling last recorded. Releases up to 0.14.0 recorded nothing. If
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
