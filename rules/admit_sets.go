package rules

import (
	"cmp"
	"iter"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
)

// checkSetForm refuses a change to a set in the form of another version of the rules.
func checkSetForm(meta *Meta, op entry.Op) error {
	if _, isNew := SetChangeOf(SetsVersion, op); isNew && !meta.HasSets() {
		return refuse(RefusedVersion, "this change to an AS set needs version %d of the rules, and this epoch has version %d: the trustees adopt it with `cadastre operator upkeep --newest-rules`", SetsVersion, meta.Version)
	}
	return CheckRetired(meta.Version, op)
}

// CheckRetired refuses a change whose form is valid neither under this version of the rules, nor under any later one.
func CheckRetired(version uint64, op entry.Op) error {
	meta := Meta{Version: version}
	if record, ok := op.(*entry.RecordOp); ok && meta.bars(record.Name.Kind, record.Fields) && !IsSetChange(&meta, op) {
		return refuse(RefusedVersion, "from version %d of the rules, an AS set does not lie in the fields of %s: upgrade to release 0.12.0 or later, and draft the change again with `cadastre route as-set`", SetsVersion, record.Name)
	}
	return nil
}

// admitSet is admit for a set change.
func admitSet(d *meter, a *Act) error {
	t := trySet(readOnly(d, a), d, a)
	if lacked := len(t.LackedPages); lacked > 0 {
		return refuse(NoRecord.String(), "%d of the %d pages of this change to %s are not saved: submit its whole file", lacked, len(t.Pages), t.Name)
	}
	if err := t.Err(); err != nil {
		return cmp.Or(beyondRange(d, a, t.Outcome), err)
	}
	m := admission{d, a, t.Order}
	err := checkSetValues(t.SetChange, a.Op.Parties()[0])
	if err == nil && !m.order {
		err = cmp.Or(m.setAsSeen(&t), m.setExists(&t), m.setFits(&t), m.meets(demandOn(keyringOf(d), a.Op, nil)), m.custodianStillActs())
	}
	if d.exhausted() {
		return ErrTooWide
	}
	return err
}

// checkSetValues refuses what no reader would count.
func checkSetValues(c SetChange, holder entry.HolderID) error {
	if c.Action == SetEnd { // which must be able to remove what a forger left
		return nil
	}
	if holder == entry.Pool {
		return refuse(RefusedValue, "the pool's numbers cannot have the set %s: allocate them first", c.Name)
	}
	for word := range strings.FieldsFuncSeq(c.Text, func(r rune) bool { return r == ' ' || r == '\n' }) {
		if err := checkSpelling(word); err != nil {
			return err
		}
	}
	return checkSpelling(c.Name)
}

func checkSpelling(member string) error {
	switch spelled, err := routes.ParseMember(member); {
	case err != nil:
		return refuse(RefusedValue, "%v", err)
	case spelled != member:
		return refuse(RefusedValue, "write %.40q as %s", member, spelled)
	}
	return nil
}

func isEmpty[T any](rows iter.Seq[T]) bool {
	for range rows {
		return false
	}
	return true
}

// setAsSeen refuses a change to a set that was written since it was drafted. One key may send additions and removals in their order.
func (m admission) setAsSeen(t *setTrial) error {
	last := t.was.Last
	if t.Action == SetPage || last == (Write{}) || last.Index < m.a.Stamp.Seen || m.wasSoldAfter(t.id, last) {
		return nil
	}
	isEdit := t.Action == SetAdd || t.Action == SetRemove
	if isEdit && m.isOwn(last) && isEmpty(m.d.SetLists(t.id, m.a.Stamp)) {
		return nil
	}
	return refuse(RefusedConflict, "entry %d changed %s after this change was drafted: look again and sign afresh", last.Index, t.Name)
}

// wasSoldAfter reports whether a transfer has ended a write to a set. As with a record that it dropped, nothing is left to overwrite.
func (m admission) wasSoldAfter(id SetID, w Write) bool {
	holdings := m.d.Holdings(id.Numbers(), nil)
	return len(holdings) > 0 && holdings[0].Since.Index > w.Index
}

// setExists refuses a change that would seem to succeed, and that no reader would see.
func (m admission) setExists(t *setTrial) error {
	switch {
	case t.Action == SetReplace || t.Action == SetPage:
	case !t.was.HasLists() && (t.Action == SetRemove || t.Action == SetEnd && len(t.removedPages) == 0):
		return refuse(NoRecord.String(), "there is no set %s", t.Name)
	case t.Action != SetEnd && hasGap(m.d, t.id):
		return refuse(NoRecord.String(), "%s has lost a page of members: sign all of them again with `cadastre route as-set replace`", t.Name)
	}
	return nil
}

// hasGap reads only the converted lists.
func hasGap(r Reader, id SetID) bool {
	adopted := r.Ordered(SetsAdoption)
	if adopted == (entry.Stamp{}) {
		return false
	}
	for l := range r.SetLists(id, adopted) {
		if l.isSigned() || l.Verb == ListGap {
			return l.Verb == ListGap
		}
	}
	return false
}

func (m admission) setFits(t *setTrial) error {
	switch {
	case t.outgrowsSet():
		return refuse(RefusedLimit, "%s would take more than %d bytes, with every addition and removal since its last replacement: replace it, or put some members in another set", t.Name, MaxSet)
	case t.outgrowsLists():
		return refuse(RefusedLimit, "the sets of %s would take more than %d bytes: end one, or replace it with a smaller one", t.id.Numbers(), MaxSets)
	case t.outgrowsPages(m.d):
		return refuse(RefusedLimit, "unfinished changes to the sets of %s would take more than %d bytes: free those of %s by ending it, or replacing it with a few members", t.id.Numbers(), MaxSets, mostWaiting(m.d, t.id.AS))
	}
	return nil
}

// mostWaiting names the set of an AS number whose waiting pages are the largest. No proof shows those.
func mostWaiting(sets SetReader, as uint32) (name string) {
	sizes := map[string]uint64{}
	for p := range sets.WaitingPages(SetID{AS: as}) {
		if p.Set.AS != as {
			break
		}
		if sizes[p.Name] += p.size(); sizes[p.Name] > sizes[name] {
			name = p.Name
		}
	}
	return name
}

// dropsOnlySeenSets is dropsOnlySeen for sets. It reads the heads in any case, so that a sale pays for what it removes.
func (m admission) dropsOnlySeenSets(op *entry.Transfer) error {
	for _, head := range m.d.SetHeads(op.Range) {
		if m.a.AsSeen && DropsUnseen(op, m.a.Stamp, entry.KindHolding, true, head.Last.Index) {
			return refuse(RefusedConflict, "the transfer would end %s, which entry %d wrote after it was drafted: look again, and submit it again if that is meant", head.Name, head.Last.Index)
		}
	}
	return nil
}
