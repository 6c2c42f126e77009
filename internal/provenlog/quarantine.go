package provenlog

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// What a recovery quarantined must stay quarantined, even if the entries that
// showed why are lost later. Its record commits to the list by a root, so the list
// may come from anywhere, or be worked out again, as long as it has that root.

// LastRecovery returns the position of the latest recovery among records, or -1.
func LastRecovery(records []*trust.Record) int {
	for i, r := range slices.Backward(records) {
		if r.Kind == trust.Recovery {
			return i
		}
	}
	return -1
}

// A LostQuarantine is the error that no list has the root that a replay needs.
type LostQuarantine struct {
	// Record is the recovery whose verdicts are wanted, with the root Want.
	Record *trust.Record
	Want   entry.Hash
	// Got is the root of what the log gives now, which a ruling may adopt.
	Got entry.Hash
}

func (e *LostQuarantine) Error() string {
	return fmt.Sprintf("no source holds what the recovery of epoch %d quarantined, and it cannot be worked out again: the log now gives verdicts with root %s, and not %s",
		e.Record.Epoch, e.Got, e.Want)
}

// CheckQuarantine decides whether the verdicts with this root may stand for those
// of a recovery. adopted is zero, or the root that the next recovery's trustees put
// in their place. Only that one then counts, or one record would stand for two states.
// The error is a *LostQuarantine.
func CheckQuarantine(recovery *trust.Record, adopted, root entry.Hash) error {
	if want := wantedRoot(recovery, adopted); root != want {
		return &LostQuarantine{Record: recovery, Want: want, Got: root}
	}
	return nil
}

func wantedRoot(recovery *trust.Record, adopted entry.Hash) entry.Hash {
	if adopted.IsZero() {
		return recovery.QuarantineRoot
	}
	return adopted
}

// Earlier finds the quarantine that a replay must keep.
type Earlier struct {
	// Records are those from the founding up to the epoch that is replayed.
	Records []*trust.Record
	// Adopted is as for CheckQuarantine.
	Adopted entry.Hash
	// Held returns a stored list that claims this root, on so many entries, or nil.
	Held func(root entry.Hash, entries uint64) *verdict.Store
	// Log has the readers and the machine with which to work a list out again. Its size and epochs are not used.
	Log replay.Log
}

// Quarantine returns the latest recovery's verdicts, for replay.Log.Certified, or
// nil if there was no recovery. It is the only way to come by them.
func (e Earlier) Quarantine(ctx context.Context) (*verdict.Store, error) {
	last := LastRecovery(e.Records)
	if last < 0 {
		return nil, nil
	}
	record := e.Records[last]
	list := e.Held(wantedRoot(record, e.Adopted), record.Head.Size)
	if list != nil && CheckQuarantine(record, e.Adopted, list.Root()) == nil {
		return list, nil
	}
	from, older := e.newestHeld(last)
	list, err := e.recompute(ctx, from+1, last, older)
	if err != nil {
		return nil, err
	}
	lost := CheckQuarantine(record, e.Adopted, list.Root())
	if lost == nil {
		return list, nil
	}
	if older == nil {
		return nil, lost
	}
	// Trustees who adopted a list may not have had the older one that has since turned up.
	list, err = e.recompute(ctx, 0, last, nil)
	if err != nil {
		return nil, err
	}
	if CheckQuarantine(record, e.Adopted, list.Root()) != nil {
		return nil, lost
	}
	return list, nil
}

// newestHeld returns the latest recovery before end whose list is held, or -1.
func (e Earlier) newestHeld(end int) (int, *verdict.Store) {
	for i := LastRecovery(e.Records[:end]); i >= 0; i = LastRecovery(e.Records[:i]) {
		record := e.Records[i]
		list := e.Held(record.QuarantineRoot, record.Head.Size)
		if list != nil && CheckQuarantine(record, entry.Hash{}, list.Root()) == nil {
			return i, list
		}
	}
	return -1, nil
}

// recompute repeats the replay of each recovery in Records[first:last+1], given
// the list of the one before. The steps need no check: the last root proves all.
func (e Earlier) recompute(ctx context.Context, first, last int, list *verdict.Store) (*verdict.Store, error) {
	// Only a chain knows the context that an upkeep carries over.
	chain, err := trust.NewChain(e.Records[0])
	if err != nil {
		return nil, err
	}
	if chain, err = chain.Extend(e.Records[1 : last+1]...); err != nil {
		return nil, err
	}
	log, options, effects := e.Log, replay.Options{IgnoreExpiries: true}, chain.Effects()
	for i, r := range e.Records[:last+1] {
		if i < first || r.Kind != trust.Recovery {
			continue
		}
		log.Size, log.Epochs, log.Certified = r.Head.Size, effects[:i+1], list
		result, err := replay.Replay(ctx, log, options)
		if err != nil {
			return nil, fmt.Errorf("working out what the recovery of epoch %d quarantined: %w", r.Epoch, err)
		}
		list, options.From = result.Ledger.Store, result
	}
	return list, nil
}
