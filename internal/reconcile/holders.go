package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/fields"
	"meridian.example/cadastre/internal/rpsl"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// holders knows which of the registry's holders each of the dump's is.
type holders struct {
	t          *trial
	custodians []sig.PublicKey
	// matched gives the registry's id for the dump's. It lacks a holder that could not be enrolled.
	matched map[entry.HolderID]entry.HolderID
	// independent are the holders that sign for themselves, and abroad those that stand for other registries.
	independent, abroad map[entry.HolderID]bool
	// unknown is the holder for fields.UnknownRegistry, once there is one.
	unknown entry.HolderID
}

// matchHolders goes by identity first, since a member may have changed its handle. It enrols the holders that are new.
func matchHolders(t *trial, d *dump) *holders {
	h := &holders{
		t: t, custodians: rules.Custodians(t), matched: map[entry.HolderID]entry.HolderID{entry.Pool: entry.Pool},
		independent: map[entry.HolderID]bool{}, abroad: map[entry.HolderID]bool{},
	}
	for _, item := range d.holders {
		if _, exists := t.Holder(item.Holder); exists {
			h.matched[item.Holder] = item.Holder
		}
	}
	byOldID, byHandle := map[string]entry.HolderID{}, map[string]entry.HolderID{}
	for id, holder := range t.Holders() {
		if id == entry.Pool {
			continue
		}
		registry := holder.OtherRegistry()
		h.independent[id], h.abroad[id] = !rules.InCustody(t, id, holder, h.custodians), registry != ""
		if registry == fields.UnknownRegistry && !h.independent[id] {
			h.unknown = id
		} else if _, taken := h.matched[id]; !taken {
			byOldID[rules.FoldHandle(holder.Fields.Get(fields.CustodyID))], byHandle[rules.FoldHandle(holder.Handle())] = id, id
		}
	}
	for _, item := range d.holders {
		if _, done := h.matched[item.Holder]; done {
			continue
		}
		described := item.Fields.Map()
		described[fields.CustodyID] = described[entry.FieldHandle]
		name := rules.FoldHandle(described[entry.FieldHandle])
		if id := cmp.Or(byOldID[name], byHandle[name]); !id.IsZero() {
			h.matched[item.Holder] = id
		} else if id, ok := h.enrol(admissible(described, nil)); ok {
			h.matched[item.Holder] = id
		}
	}
	return h
}

// enrol makes a custodial holder. Its handle is made up if its id cannot be one, as a number cannot.
func (h *holders) enrol(described map[string]string) (entry.HolderID, bool) {
	custodian, name := h.custodians[0], described[entry.FieldHandle]
	described[fields.Custody] = fields.CustodyMark(custodian)
	enrolment := func(handle string) entry.Op {
		described[entry.FieldHandle] = handle
		setup := entry.Setup{Contacts: []entry.Contact{{Key: custodian, Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1}
		return &entry.Enrol{Fields: entry.NewFields(described), Setup: setup, LastResort: true}
	}
	for _, handle := range []string{name, "ID-" + name} {
		id, err := h.t.try(enrolment(handle))
		if err == nil {
			return id, true
		}
		if refusal, ok := errors.AsType[*rules.Refusal](err); !ok || refusal.Code != rules.RefusedHandle {
			return h.t.do(enrolment(handle))
		}
	}
	return h.t.do(enrolment("ID-" + entry.ImportedHolder(name).String()[:16]))
}

// elsewhere returns the holder of the numbers that have left the dump.
func (h *holders) elsewhere() (entry.HolderID, bool) {
	if h.unknown.IsZero() {
		handle := fields.OtherRegistryHandle
		for n := 2; len(h.t.HoldersByHandle(handle)) > 0; n++ {
			handle = fmt.Sprint(fields.OtherRegistryHandle, "-", n)
		}
		h.unknown, _ = h.enrol(map[string]string{entry.FieldHandle: handle, fields.OtherRegistry: fields.UnknownRegistry})
	}
	return h.unknown, !h.unknown.IsZero()
}

func (h *holders) name(id entry.HolderID) string {
	holder, _ := h.t.Holder(id)
	return fmt.Sprintf("%q", holder.Handle())
}

func isImport(w rules.Write) bool { return w.Signer == 0 }

// lastWrite gives some signer to a write that names none because it overlooked another, so that it does not pass for the import.
func lastWrite(h rules.Holder) rules.Write {
	if isImport(h.Last) && h.Last.Index != h.Floor.Seen {
		h.Last.Signer = math.MaxUint32
	}
	return h.Last
}

// byMember reports whether a write came from neither the import nor a custodian.
func (h *holders) byMember(w rules.Write) bool {
	return !isImport(w) && !slices.ContainsFunc(h.custodians, func(key sig.PublicKey) bool { return rules.SignerOf(key) == w.Signer })
}

// contradicted names the edits that are cause for an alarm. Once a member has written an
// object, a field that the dump lacks may be one that the old database has no place for.
func (h *holders) contradicted(edits map[string]string, last rules.Write) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(edits)), func(name string) bool { return edits[name] == "" && h.byMember(last) })
}

// describe gives each holder its fields. One that has left the dump keeps its own, since no holder can be removed.
func (h *holders) describe(before rules.Reader, d *dump) {
	for _, item := range d.holders {
		id, exists := h.matched[item.Holder]
		if !exists {
			continue
		}
		holder, _ := h.t.Holder(id)
		last := lastWrite(holder)
		stored, wanted := holder.Fields.Map(), item.Fields.Map()
		edits := difference(stored, admissible(wanted, stored))
		for _, name := range fields.Standing {
			delete(edits, name)
		}
		if stored[fields.CustodyID] != "" || h.independent[id] {
			delete(edits, entry.FieldHandle)
		}
		if h.independent[id] {
			if names := h.contradicted(edits, last); len(names) > 0 {
				h.t.alarm("%s signs for itself, and the dump differs in its fields %v", h.name(id), names)
			}
			continue
		}
		if _, isOld := before.Holder(id); isOld && stored[rpsl.FieldOrganisation]+stored["org-name"] != "" {
			h.t.plan.ofHolders.note(holder.Fields, last, edits)
		}
		h.t.plan.Losses.Holders.count(removesAField(edits))
		if slices.ContainsFunc([]string{rpsl.FieldOrganisation, "org-name", abuseMailbox}, func(field string) bool { return stored[field] != "" && wanted[field] == "" }) {
			h.t.plan.Losses.noteMissing("holder "+h.name(id), last)
		}
		if len(edits) > 0 {
			h.t.do(&entry.SetFields{Holder: id, Fields: entry.NewFields(edits)})
		}
	}
}
