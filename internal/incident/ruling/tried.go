package ruling

import (
	"crypto/sha256"
	"encoding/json"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/trust"
)

type tried struct {
	Version int        `json:"version"`
	Ruling  entry.Hash `json:"ruling"`
}

func (d *Draft) trial(chain *trust.Chain) tried {
	file, _ := json.Marshal([]any{chain.Current().Digest, d}) // drafts are plain data
	return tried{1, sha256.Sum256(file)}
}

// namesChanges reports whether only a replay can tell if the draft is usable.
func (d *Draft) namesChanges() bool {
	return len(d.Stolen)+len(d.Void)+len(d.Keep) > 0 || d.VoidIrregular != nil || !d.AdoptQuarantine.IsZero()
}

// NoteTried records whether an audit has just found the draft usable.
func (d *Draft) NoteTried(dir string, chain *trust.Chain, f *findings.Findings) error {
	if !d.namesChanges() {
		return nil
	}
	return workdir.UpdateJSON(dir, workdir.TriedFile, func(last *tried) {
		if *last = (tried{Version: 1}); f.Replayed && f.Refusal == nil {
			*last = d.trial(chain)
		}
	})
}

// MustBeTried reports whether the draft could be refused, for all that the audits in dir have shown.
func (d *Draft) MustBeTried(dir string, chain *trust.Chain) bool {
	var last tried
	return d.namesChanges() && (workdir.ReadJSON(dir, workdir.TriedFile, &last) != nil || last != d.trial(chain))
}
