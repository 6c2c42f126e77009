package audit

import (
	"crypto/sha256"
	"encoding/json"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// Trustees try one ruling after another. Such a trial reads the log only from where its ruling begins, and takes the
// older entries and their documents as an earlier audit found them. A recovery, and any other audit, hashes those again.

// quickRehash is how many old entries even a trial hashes again.
const quickRehash = 1 << 18

// isTrial reports whether the ruling is another than that of a long earlier audit, which may be nil.
func (a *Auditor) isTrial(earlier *saved, ruling rules.Ruling) bool {
	return a.MayTry && earlier != nil && earlier.Tree.Size > quickRehash && earlier.Ruling != digestOf(ruling)
}

// digestOf is zero for no ruling, which progress that names none is taken to have had.
func digestOf(ruling rules.Ruling) entry.Hash {
	if ruling.IsEmpty() {
		return entry.Hash{}
	}
	b, _ := json.Marshal(ruling) // plain data, which cannot fail
	return sha256.Sum256(b)
}
