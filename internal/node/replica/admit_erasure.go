package replica

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/rules"
)

// The rules let any holder log an erasure of any index and hash, since they cannot read the
// log. A leader can, and refuses one that would be reported as saved and erase nothing.

var errErasureUnchecked = errors.New("the erasure rests on a change that has only just been logged: send it again in a moment")

// An erasureTarget is what the log holds at the index that an erasure names.
type erasureTarget struct {
	// marks are those that would erase the document. There are none if the entry does not name it.
	marks []rules.Mark
	// givenUp says that a recovery went on without the entry.
	givenUp bool
	// beyond says that the log was not yet that long.
	beyond bool
	// unread is why that is not known.
	unread error
}

// readTarget reads the entry that the erasure c names. That may take a disk or
// a peer, so it is not done under m.mu, nor for signers who have no authority.
func (m *admitter) readTarget(c logged, op *entry.Erase) erasureTarget {
	tip := m.line.Load().tip()
	if op.Index >= tip.size() {
		return erasureTarget{beyond: true}
	}
	if !rules.MayErase(tip.state, c.act(), op) {
		return erasureTarget{unread: errErasureUnchecked}
	}
	source, err := m.entries.Entry(op.Index)
	if err != nil && !errors.Is(err, merkle.ErrHole) {
		return erasureTarget{unread: fmt.Errorf("entry %d cannot be read just now; send the erasure again later: %w", op.Index, err)}
	}
	k := erasure.Named(op)
	marks := erasure.Marks(tip.chain, k, document.ParseUnlessRecord(source))
	if op.Holder == entry.Pool && len(marks) > 0 && !slices.Contains(marks, erasure.PoolsOrder(k)) {
		switch skipped, certain := m.erasures.SetAside(op.Index); {
		case !certain:
			return erasureTarget{unread: errors.New("the leader lacks the last recovery's verdicts: send the erasure again later")}
		case skipped:
			marks = append(marks, erasure.PoolsOrder(k))
		}
	}
	return erasureTarget{marks: marks, givenUp: erasure.GivenUp(tip.chain, op.Index)}
}

// checkErasure refuses an erasure, which the rules admit, unless it erases its document. The caller holds m.mu.
func (m *admitter) checkErasure(act *rules.Act, target erasureTarget) error {
	op, erases := act.Op.(*entry.Erase)
	if !erases {
		return nil
	}
	var why error
	switch {
	case target.unread != nil:
		return target.unread
	case target.beyond && op.Index < m.savedSize():
		return errErasureUnchecked
	case slices.Contains(target.marks, rules.Erasure(op, rules.IsOrder(m.txn, act))):
		return nil
	case target.givenUp:
		why = documentFault("entry %d was given up, so only an order erases its documents: a quorum of the trustees must sign, for the pool", op.Index)
	case len(target.marks) == 0:
		why = documentFault("entry %d brought no document %s: name the entry that did, once it is saved", op.Index, op.Document.Short())
	case !slices.Contains(target.marks, rules.Erasure(op, true)):
		why = documentFault("holder %s is not a party to entry %d: erase the document in the name of one that is", op.Holder.Short(), op.Index)
	default:
		why = documentFault("that document is evidence, or a recovery set its entry aside, so only an order erases it: a quorum of the trustees must sign, for a party that has them as its last resort")
	}
	return &fault{why, m.run, act.Index}
}
