package audit

import (
	"os"
	"path/filepath"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
)

// A TriedRuling identifies the last ruling that any command was given in a directory. The findings cannot stand in
// for it, since the monitor or a plain audit replaces them. The zero value stands for no ruling.
type TriedRuling struct {
	Digest entry.Hash `json:"digest,omitzero"`
	Time   time.Time  `json:"time,omitzero"`
	// Draft, if an audit tried it, is the ruling itself, and Epoch the one that it would end.
	Draft ruling.Draft `json:"draft,omitzero"`
	Epoch uint64       `json:"epoch,omitempty"`
}

// verdictDigest covers the part of a draft whose lack no later step would notice. A recovery that
// lacks any other part, such as the entries to give up, is refused when it comes to need it.
func verdictDigest(d ruling.Draft) entry.Hash {
	return (&ruling.Draft{Stolen: d.Stolen, Void: d.Void, Keep: d.Keep, VoidIrregular: d.VoidIrregular}).Digest()
}

// IsLeftOutOf reports whether a ruling was tried, and d is not that ruling.
func (t TriedRuling) IsLeftOutOf(d ruling.Draft) bool {
	return !t.Digest.IsZero() && t.Digest != verdictDigest(d) && t.Digest != d.Digest() // the last, if progress stands in
}

// NoteTriedRuling records that d is the last ruling that was given in dir.
func NoteTriedRuling(dir string, d ruling.Draft) error {
	return TriedRuling{Digest: verdictDigest(d), Time: time.Now()}.write(dir)
}

func (t TriedRuling) write(dir string) error {
	t.Time = t.Time.UTC().Truncate(time.Second)
	return workdir.WriteJSON(dir, workdir.TriedRulingFile, t, 0o644)
}

// noteTriedRuling records the audit's ruling, if that rules on any change. Otherwise it keeps the one
// that an earlier release tried in this epoch, since only the progress that this audit replaces has it.
func (a *Auditor) noteTriedRuling() error {
	current := a.Chain.Current()
	if a.Draft.RulesOnChanges() {
		return TriedRuling{verdictDigest(a.Draft), time.Now(), a.Draft, current.Number}.write(a.Dir)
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
