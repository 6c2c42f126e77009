package reconcile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// writeSets makes the AS sets those of the dump. Each changes in one step, and those that go, go last, since another may still include them.
func (w *recordWriter) writeSets(before *state.State, wanted map[string][]string) {
	moved := w.Commit()
	short := inforce.ShortNames(moved)
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		id, _ := rules.SetIDOf(name)
		switch members, err := inforce.Members(moved, name); {
		case err == nil && slices.Equal(members, wanted[name]):
		case w.isDisputed(id.Numbers()):
			if err != nil || contradicts(wanted[name], members, short, w.holders.byMember(moved.SetHead(id).Last)) {
				w.alarmAbout(inforce.Name(id.Numbers()), "the dump differs in its set "+name)
			}
		default:
			w.writeSet(rules.SetReplace, name, wanted[name])
		}
	}
	for id, head := range before.SetHeads(number.ASN.All()) {
		_, stays := wanted[head.Name]
		if w.isDisputed(id.Numbers()) {
			if !stays && !w.holders.byMember(head.Last) {
				w.alarmAbout(inforce.Name(id.Numbers()), "the dump lacks its set "+head.Name)
			}
			continue
		}
		w.plan.Losses.countClasses(map[string]bool{"as-set": !stays})
		if !stays && len(spans.Overlapping(w.moved, id.Numbers())) == 0 {
			w.plan.Losses.noteMissing("as-set "+head.Name, head.Last)
			w.writeSet(rules.SetEnd, head.Name, nil)
		}
	}
}

// contradicts compares a dump's members with a set's, by the names that an export gives them.
// Once a member has written the set, the dump may lack some.
func contradicts(wanted, stored []string, short map[string]string, byMember bool) bool {
	exported := func(members []string) map[string]bool {
		names := map[string]bool{}
		for _, member := range members {
			names[cmp.Or(short[member], member)] = true
		}
		return names
	}
	inDump, inSet := exported(wanted), exported(stored)
	if byMember {
		maps.DeleteFunc(inSet, func(name string, _ bool) bool { return !inDump[name] })
	}
	return !maps.Equal(inDump, inSet)
}

func (t *trial) writeSet(action rules.SetAction, name string, members []string) {
	id, _ := rules.SetIDOf(name)
	for _, held := range t.heldIn(id.Numbers()) {
		change, err := t.draftSet(held.holder, action, name, members)
		if err == nil {
			_, err = t.tryChange(change)
		}
		if err != nil {
			t.steps = append(t.steps, Step{reach: []number.Range{id.Numbers()}, binds: true, refusal: fmt.Sprintf("the members of %s: %v", name, err)})
		}
	}
}

// draftSet leaves a set that is replaced with no members in being, as the dump has it.
func (t *trial) draftSet(holder entry.HolderID, action rules.SetAction, name string, members []string) (*client.Change, error) {
	bare, err := rules.SetChange{Action: action, Name: name}.Op(holder)
	if err != nil {
		return nil, err
	}
	change := t.drafter.Draft(bare)[0]
	if len(members) > 0 {
		change.Change, change.Pages, err = rules.DraftSet(change.Context, change.Stamp, holder, action, name, members)
	}
	return change, err
}
