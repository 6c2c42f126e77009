package audit

import (
	"crypto/sha256"
	"encoding/json"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
)

type tried struct {
	Version int        `json:"version"`
	Ruling  entry.Hash `json:"ruling"`
}

func (a *Auditor) trial() tried {
	file, _ := json.Marshal([]any{a.Chain.Current().Digest, a.Draft}) // drafts are plain data
	return tried{1, sha256.Sum256(file)}
}

// namesChanges reports whether only a replay can tell if the draft is usable.
func (d *Draft) namesChanges() bool {
	return len(d.Stolen)+len(d.Void)+len(d.Keep) > 0 || d.VoidIrregular != nil || !d.AdoptQuarantine.IsZero()
}

// noteTried records whether an audit has just found the Draft usable.
func (a *Auditor) noteTried(f *findings.Findings) error {
	if !a.Draft.namesChanges() {
		return nil
	}
	return workdir.UpdateJSON(a.Dir, workdir.TriedFile, func(last *tried) {
		if *last = (tried{Version: 1}); f.Replayed && f.Refusal == nil {
			*last = a.trial()
		}
	})
}

// MustTryRuling reports whether the Draft could be refused, for all that the audits in Dir have shown.
func (a *Auditor) MustTryRuling() bool {
	var last tried
	return a.Draft.namesChanges() && (workdir.ReadJSON(a.Dir, workdir.TriedFile, &last) != nil || last != a.trial())
}
