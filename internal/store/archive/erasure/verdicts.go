package erasure

import (
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Verdicts returns the list of verdicts with this root, or nil if it is not at hand.
type Verdicts func(root entry.Hash) *verdict.Store

// quarantine is what a node knows of the entries that recoveries set aside. Only the latest recovery's
// verdicts decide, but a node takes a record before its verdicts, and may lose them.
type quarantine struct {
	load Verdicts
	// awaited are the recoveries since the one whose verdicts are at hand, oldest first.
	awaited  []*trust.Record
	verdicts *verdict.Store
	sought   time.Time
}

func newQuarantine(chain *trust.Chain, load Verdicts) quarantine {
	isNoRecovery := func(r *trust.Record) bool { return r.Kind != trust.Recovery }
	return quarantine{load: load, awaited: slices.DeleteFunc(slices.Clone(chain.Records(0)), isNoRecovery)}
}

// has reports whether the newest verdicts at hand skip all of the entry at index, and whether those decide.
func (q *quarantine) has(index uint64) (skipped, certain bool) {
	if len(q.awaited) > 0 && index >= q.awaited[len(q.awaited)-1].Head.Size {
		return false, true
	}
	q.seek()
	return skipsAll(q.verdicts, index), len(q.awaited) == 0
}

func skipsAll(verdicts *verdict.Store, index uint64) bool {
	if verdicts == nil {
		return false
	}
	v := verdicts.Find(index)
	return v != nil && !v.Partly()
}

func (q *quarantine) seek() {
	if len(q.awaited) == 0 || time.Since(q.sought) < time.Second {
		return
	}
	for i, r := range slices.Backward(q.awaited) {
		var list *verdict.Store
		if !r.QuarantineRoot.IsZero() && r.QuarantineRoot != (verdict.List{}).Root() {
			if list = q.load(r.QuarantineRoot); list == nil {
				continue
			}
		}
		q.verdicts, q.awaited = list, q.awaited[i+1:]
		break
	}
	q.sought = time.Now()
}
