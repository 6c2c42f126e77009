package audit

import (
	"crypto/sha256"
	"encoding/json"
	"slices"

	"meridian.example/cadastre/entry"
)

// triedFile names the last ruling that an audit found usable, so that a recovery need not try it again before its fence.
const triedFile = "ruling-tried.json"

type tried struct {
	Version int        `json:"version"`
	Ruling  entry.Hash `json:"ruling"`
}

func (a *Auditor) trial() tried {
	file, _ := json.Marshal([]any{a.Chain.Current().Digest, a.Draft}) // drafts are plain data
	return tried{1, sha256.Sum256(file)}
}

// IsOfRuling reports whether a refusal is one that another ruling, or a decision, ends.
func (r *Refusal) IsOfRuling() bool {
	return r != nil && slices.Contains([]Cause{UndecidedIrregular, UnmatchedRuling, RevivedForgeries, FalseAdoption}, r.Cause)
}

// namesChanges reports whether only a replay can tell if the draft is usable.
func (d *Draft) namesChanges() bool {
	return len(d.Stolen)+len(d.Void)+len(d.Keep) > 0 || d.VoidIrregular != nil || !d.AdoptQuarantine.IsZero()
}

// noteTried records whether an audit has just found the Draft usable.
func (a *Auditor) noteTried(f *Findings) error {
	if !a.Draft.namesChanges() {
		return nil
	}
	return updateJSON(a.Dir, triedFile, func(last *tried) {
		if *last = (tried{Version: 1}); f.Replayed && f.Refusal == nil {
			*last = a.trial()
		}
	})
}

// MustTryRuling reports whether the Draft could be refused, for all that the audits in Dir have shown.
func (a *Auditor) MustTryRuling() bool {
	var last tried
	return a.Draft.namesChanges() && (readJSON(a.Dir, triedFile, &last) != nil || last != a.trial())
}
