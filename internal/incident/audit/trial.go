package audit

import (
	"crypto/sha256"
	"encoding/json"
	"math"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/replay"
)

// Trustees try one ruling after another. Such a trial reads the log only from where its ruling begins, and takes the
// older entries and their documents as an earlier audit found them. A recovery, and any other audit, hashes those again.

// quickRehash is how many old entries even a trial hashes again.
const quickRehash = 1 << 18

// isTrial reports whether the draft is another than that of a long earlier audit.
func (a *Auditor) isTrial(earlier *saved.Progress) bool {
	return a.MayTry && earlier.Tree.Size > quickRehash && earlier.Draft != a.Draft.digest()
}

// prepareTrial returns how to read the saved replay. A trial that reaches into that has no use for its
// state, which takes longest to read, and starts to read the waypoint that it needs instead.
func (a *Auditor) prepareTrial() saved.ReplayLoader {
	if !a.MayTry || a.Scan {
		return replay.LoadInto
	}
	earlier, err := saved.Peek(a.Dir)
	reach := a.Draft.knownReach()
	if err != nil || !a.isTrial(earlier) || reach >= earlier.Tree.Size {
		return replay.LoadInto
	}
	a.expected = saved.ExpectWaypoint(a.Dir, reach)
	return replay.LoadWithoutState
}

// digest is zero for an empty draft, which progress that names none is taken to have had.
func (d *Draft) digest() entry.Hash {
	b, _ := json.Marshal(d) // a time that does not encode only makes two drafts look alike
	if string(b) == "{}" {
		return entry.Hash{}
	}
	return sha256.Sum256(b)
}

// knownReach is the lowest index that the draft names. One of its dates may reach further.
func (d *Draft) knownReach() uint64 {
	reach := uint64(math.MaxUint64)
	for _, theft := range d.Stolen {
		if theft.From != nil {
			reach = min(reach, *theft.From)
		}
	}
	for _, void := range d.Void {
		reach = min(reach, *void.Index)
	}
	return reach
}
