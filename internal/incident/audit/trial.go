package audit

import (
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/replay"
)

// Trustees try one ruling after another. Such a trial reads the log only from where its ruling begins, and takes the
// older entries and their documents as an earlier audit found them. A recovery, and any other audit, hashes those again.

// quickRehash is how many old entries even a trial hashes again.
const quickRehash = 1 << 18

// isTrial reports whether the draft is another than that of a long earlier audit. A waypoint names no draft, and its audit may never have finished.
func (a *Auditor) isTrial(earlier *saved.Progress) bool {
	return a.Purpose.mayBeTrial() && !earlier.IsWaypoint && earlier.Tree.Size > quickRehash && earlier.Draft != a.Draft.Digest()
}

// prepareTrial returns how to read the saved replay. A trial that reaches into that has no use for its
// state, which takes longest to read, and starts to read the waypoint that it needs instead.
func (a *Auditor) prepareTrial() saved.ReplayLoader {
	if !a.Purpose.mayBeTrial() || a.Scan {
		return replay.LoadInto
	}
	earlier, err := saved.Peek(a.Dir)
	reach := a.Draft.KnownReach()
	if err != nil || !a.isTrial(earlier) || reach >= earlier.Tree.Size {
		return replay.LoadInto
	}
	memory.Expect(16 << 30) // as the replay will, when the process is busy and that takes longer
	a.expected = saved.ExpectWaypoint(a.Dir, reach)
	return replay.LoadWithoutState
}
