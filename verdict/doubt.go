package verdict

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spill"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// Doubts tells apart two kinds of irregular change. No honest leader could have
// logged the first kind. The second may look irregular only because a replay has
// skipped a forgery that the leader had applied, such as one that freed a handle.
//
// Give it the skipped changes in order, and ask about each irregular change once
// it has those before it. It errs towards doubt. The zero value is ready.
type Doubts struct {
	// Scratch is as in a Judge.
	Scratch string

	// registrars are the keys whose place among the pool's contacts a skipped change wrote.
	registrars *spill.Map[sig.PublicKey, bool]
	// holders have had their fields or contacts written, and renamed their handle.
	holders, renamed *spill.Map[entry.HolderID, bool]
	anyRenamed       bool
	// records have been written, and prefixes have had a record deleted.
	records  *spill.Map[entry.Name, bool]
	prefixes *spill.Map[number.Range, bool]
	// moved is the numbers of skipped transfers, which drop evidence and records.
	moved stretches
	trees *claimTrees
	// lost says that some entry is in no copy.
	lost bool
}

// Lost notes an entry that the replay had to go without. It may have been any change.
func (d *Doubts) Lost() { d.lost = true }

// Skipped takes a change that failed, wholly or in part.
func (d *Doubts) Skipped(op entry.Op) {
	if d.holders == nil {
		d.registrars = spill.NewMap[sig.PublicKey, bool](d.Scratch)
		d.holders = spill.NewMap[entry.HolderID, bool](d.Scratch)
		d.renamed = spill.NewMap[entry.HolderID, bool](d.Scratch)
		d.records = spill.NewMap[entry.Name, bool](d.Scratch)
		d.prefixes = spill.NewMap[number.Range, bool](d.Scratch)
		d.trees = newClaimTrees(d.Scratch)
	}
	Seats(op, func(holder entry.HolderID, key sig.PublicKey) {
		d.holders.Set(holder, true)
		if holder == entry.Pool {
			d.registrars.Set(key, true)
		}
	})
	switch op := op.(type) {
	case *entry.SetFields:
		d.holders.Set(op.Holder, true)
		if rules.NeedsApproval(op) {
			d.renamed.Set(op.Holder, true)
			d.anyRenamed = true
		}
	case *entry.SetThreshold:
		if op.Holder == entry.Pool {
			d.holders.Set(entry.Pool, true)
		}
	case *entry.Transfer:
		d.moved.set(d.trees, op.Range, 0)
	case *entry.RecordOp:
		d.records.Set(op.Name, true)
		if op.Action == entry.CodeDeleteRecord || rules.MayEmpty(op.Name.Kind, op.Fields) {
			d.prefixes.Set(rules.CoveringPrefix(op.Name.Range), true)
		}
	}
}

// An Irregular is an irregular change.
type Irregular struct {
	Kind    rules.Irregularity
	Op      entry.Op
	Signers []sig.PublicKey
	// Rival is the holder that had a taken handle, or zero if several had it.
	Rival entry.HolderID
	// Class is that of its verdict, if it was applied only in part.
	Class Class
}

// MayBeHonest reports whether an honest leader could have logged c.
func (d *Doubts) MayBeHonest(c Irregular) bool {
	if d.lost && c.Kind != rules.BadHandle {
		return true
	}
	if c.Class != 0 {
		// It may be the missing part that makes it irregular, and no leader logs an unauthorized part.
		return c.Class != Unauthorized
	}
	switch c.Kind {
	case rules.BadHandle:
		return false
	case rules.TakenHandle:
		return d.renamed.Get(c.Rival) || c.Rival == entry.HolderID{} && d.anyRenamed
	case rules.Unapproved:
		return d.mayBeRegistrar(c.Signers)
	case rules.UnapprovedFact:
		return d.mayBeRegistrar(c.Signers) || d.wroteObject(c.Op)
	case rules.TooFewKeys:
		return d.holders.Get(c.Op.Parties()[0]) || d.wroteObject(c.Op)
	case rules.BreaksPolicy:
		return d.holders.Get(entry.Pool) || d.wroteObject(c.Op)
	case rules.FalseClaim:
		return true // an intruder may have shown an honest leader other facts
	case rules.LateOrder:
		return true // a leader cannot see a later order that the holder has overwritten
	case rules.Lapsed:
		return true // an honest round can stall
	case rules.SwellsAnswers:
		return true // releases up to 0.5.0 admitted some
	}
	switch op := c.Op.(type) {
	case *entry.Enrol:
		return c.Kind == rules.BreaksCustody && d.holders.Get(entry.Pool)
	case *entry.SetFields:
		return d.holders.Get(op.Holder)
	case *entry.AddContact:
		return d.holders.Get(op.Holder)
	case *entry.AddEvidence:
		return d.wasMoved(op.Range)
	case *entry.RecordOp:
		if c.Kind == rules.TooManyParts && d.wasMoved(op.Name.Range) {
			return true // the leader saw other cuts in the record
		}
		// A record that was removed long enough ago no longer counts towards a crowd.
		prefix := rules.CoveringPrefix(op.Name.Range)
		return d.records.Get(op.Name) || c.Kind == rules.Crowded && (d.prefixes.Get(prefix) || d.wasMoved(prefix))
	}
	return true
}

func (d *Doubts) mayBeRegistrar(signers []sig.PublicKey) bool {
	return slices.ContainsFunc(signers, func(key sig.PublicKey) bool { return d.registrars.Get(key) })
}

// wroteObject reports whether the leader may have seen other fields on the holder or the record that op writes.
func (d *Doubts) wroteObject(op entry.Op) bool {
	switch op := op.(type) {
	case *entry.SetFields, *entry.AddContact:
		return d.holders.Get(op.Parties()[0])
	case *entry.RecordOp:
		return d.records.Get(op.Name) || d.wasMoved(op.Addresses)
	}
	return false
}

func (d *Doubts) wasMoved(r number.Range) bool {
	links, _ := d.moved.on(d.trees, r)
	return len(links) > 0
}
