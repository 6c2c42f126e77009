package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// holders knows which of the registry's holders each of the dump's is.
type holders struct {
	t          *trial
	custodians []sig.PublicKey
	// matched gives the registry's id for the dump's. It lacks a holder that could not be enrolled.
	matched map[entry.HolderID]entry.HolderID
	// labels has what the dump's objects call each of its holders.
	labels map[entry.HolderID]string
	// independent are the holders that sign for themselves, and abroad those that stand for other registries.
	independent, abroad map[entry.HolderID]bool
	// unknown is the holder for fields.UnknownRegistry, once there is one.
	unknown entry.HolderID
	// beforeFreeing has the last write to each holder that freeHandles has renamed.
	beforeFreeing map[entry.HolderID]rules.Write
}

func newHolders(t *trial, d *dump, matched map[entry.HolderID]entry.HolderID) *holders {
	h := &holders{
		t: t, custodians: rules.Custodians(t), matched: matched,
		labels: map[entry.HolderID]string{}, independent: map[entry.HolderID]bool{}, abroad: map[entry.HolderID]bool{},
		beforeFreeing: map[entry.HolderID]rules.Write{},
	}
	inDump := map[entry.HolderID]bool{}
	for _, id := range matched {
		inDump[id] = true
	}
	for id, holder := range t.Holders() {
		if id == entry.Pool {
			continue
		}
		h.independent[id] = !rules.InCustody(t, id, holder, h.custodians)
		// describe takes that standing from a custodial holder which the dump has.
		h.abroad[id] = holder.OtherRegistry() != "" && (h.independent[id] || !inDump[id])
		if holder.OtherRegistry() == fields.UnknownRegistry && !h.independent[id] && !inDump[id] {
			h.unknown = id
		}
	}
	for _, p := range d.parties() {
		h.labels[p.identity] = cmp.Or(p.key, p.id)
	}
	return h
}

func (h *holders) enrolNewcomers(d *dump) {
	for _, p := range d.parties() {
		if _, isKnown := h.matched[p.identity]; isKnown {
			continue
		}
		p.fields[fields.CustodyID] = p.id
		if id, ok := h.enrol(admissible(p.fields, nil)); ok {
			h.matched[p.identity] = id
			if len(p.rows) > 0 {
				h.t.deferEnrolment(id)
			}
		}
	}
}

// handlesFor returns the handles that an enrolled holder may have, the best first. Only an import can make a holder
// findable by two names, so the organisation's key goes before the id. A handle is made up if neither can be one, as a number cannot.
func handlesFor(described map[string]string) []string {
	id := described[entry.FieldHandle]
	return slices.Compact([]string{cmp.Or(described[rpsl.FieldOrganisation], id), id, fields.MadeUpHandle + id, fields.MadeUpHandle + entry.ImportedHolder(id).String()[:16]})
}

// withFreeHandle does an operation with the first of some handles that a leader would admit.
func (h *holders) withFreeHandle(handles []string, op func(handle string) entry.Op) (entry.HolderID, bool) {
	for ; len(handles) > 1; handles = handles[1:] {
		id, err := h.t.try(op(handles[0]))
		if err == nil {
			return id, true
		}
		if refusal, ok := errors.AsType[*rules.Refusal](err); !ok || refusal.Code != rules.RefusedHandle {
			break
		}
	}
	return h.t.do(op(handles[0]))
}

// enrol makes a custodial holder.
func (h *holders) enrol(described map[string]string) (entry.HolderID, bool) {
	return h.withFreeHandle(handlesFor(described), func(handle string) entry.Op {
		described[entry.FieldHandle] = handle
		return h.enrolment(described)
	})
}

func (h *holders) enrolment(described map[string]string) entry.Op {
	custodian := h.custodians[0]
	described[fields.Custody] = fields.CustodyMark(custodian)
	setup := entry.Setup{Contacts: []entry.Contact{{Key: custodian, Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1}
	return &entry.Enrol{Fields: entry.NewFields(described), Setup: setup, LastResort: true}
}

// isFoundOnlyByHandle reports whether a holder's handle is all that leads to it from its organisation's key.
func isFoundOnlyByHandle(id entry.HolderID, holder rules.Holder, key string) bool {
	return strings.EqualFold(holder.Handle(), key) && id != entry.ImportedOrganisation(key)
}

func rename(id entry.HolderID, handle string) entry.Op {
	return &entry.SetFields{Holder: id, Fields: entry.Fields{}.With(entry.FieldHandle, handle)}
}

// standInHandle is for a holder that can have none of its names. It is never one of handlesFor, which another holder may need.
func standInHandle(id entry.HolderID) string { return fields.MadeUpHandle + "HOLDER-" + id.Short() }

// freeHandles renames each custodial holder whose handle is an id or a key that the dump has given to another, or is made up from such an id.
// Otherwise a lookup or a claim of that name would reach the wrong holder. If the dump has that holder too, describe gives it its next.
func (h *holders) freeHandles(d *dump) {
	parties, inDump := d.parties(), map[string]bool{}
	for _, p := range parties {
		inDump[rules.FoldHandle(p.id)], inDump[rules.FoldHandle(p.key)] = true, true
	}
	for _, p := range parties {
		id, isKnown := h.matched[p.identity]
		if h.independent[id] {
			continue
		}
		for _, name := range handlesFor(p.fields) {
			if name != p.id && name != p.key && inDump[rules.FoldHandle(name)] {
				continue
			}
			for _, other := range slices.Clone(h.t.HoldersByHandle(name)) {
				holder, _ := h.t.Holder(other)
				keepsIt := name != p.key && isFoundOnlyByHandle(other, holder, holder.Fields.Get(rpsl.FieldOrganisation))
				if isKnown && other == id || other == entry.Pool || h.independent[other] || h.abroad[other] || keepsIt {
					continue
				}
				h.beforeFreeing[other] = lastWrite(holder)
				h.t.do(rename(other, standInHandle(other)))
			}
		}
	}
}

// handleOf returns the handle for a holder that has no custody-id. That is its id in the dump, or else its organisation's key or a
// made-up one, under which an export reads the id from its rows. That is no way out if another holder goes by the id.
func (h *holders) handleOf(id entry.HolderID, holder rules.Holder, wanted map[string]string) string {
	inDump, key := wanted[entry.FieldHandle], wanted[rpsl.FieldOrganisation]
	switch {
	case isFoundOnlyByHandle(id, holder, key):
		return holder.Handle()
	case h.independent[id] || len(h.t.HoldersByHandle(inDump)) > 0 || !h.t.refusesHandle(id, inDump):
		return inDump
	case key != "" && (strings.EqualFold(holder.Handle(), key) || !h.t.refusesHandle(id, key)):
		return key
	}
	return standInHandle(id)
}

// stateIDs has the dump's rows state their id, if neither the custody-id nor the handle of their holder can. An export then takes it from there.
func (h *holders) stateIDs(d *dump) {
	unplaced := map[entry.HolderID]string{}
	for _, item := range d.holders {
		id, exists := h.matched[item.Holder]
		if !exists {
			continue
		}
		holder, _ := h.t.Holder(id)
		wanted, fixed := item.Fields.Map(), holder.Fields.Get(fields.CustodyID)
		if fixed == "" {
			fixed = h.handleOf(id, holder, wanted)
		}
		if fixed != wanted[entry.FieldHandle] {
			unplaced[item.Holder] = wanted[entry.FieldHandle]
		}
	}
	for i, item := range d.records {
		if item.Name.Kind != entry.KindHolding {
			continue
		}
		if rows := spans.Overlapping(d.holdings, item.Name.Range); len(rows) > 0 && unplaced[rows[0].holder] != "" {
			if described := item.Fields.Map(); described[rpsl.FieldStatus] != "" && described[rpsl.FieldTail] == "" {
				described[rpsl.FieldTail] = "|" + unplaced[rows[0].holder]
				d.records[i].Fields = entry.NewFields(described)
			}
		}
	}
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
	h.endMovedKeys(d)
	for _, item := range d.holders {
		id, exists := h.matched[item.Holder]
		if !exists {
			continue
		}
		holder, _ := h.t.Holder(id)
		last, isFreed := h.beforeFreeing[id]
		if !isFreed {
			last = lastWrite(holder)
		}
		stored, wanted := holder.Fields.Map(), item.Fields.Map()
		edits := difference(stored, admissible(wanted, stored))
		delete(edits, fields.Custody)
		delete(edits, fields.CustodyID)
		delete(edits, entry.FieldHandle)
		if h.independent[id] {
			h.compare(id, holder, wanted, edits)
			continue
		}
		if len(h.t.withoutMadeUp(edits, holder.Fields, wanted[entry.FieldHandle])) == 0 {
			clear(edits)
		}
		if _, isOld := before.Holder(id); isOld && stored[rpsl.FieldOrganisation]+stored["org-name"] != "" {
			h.t.plan.ofHolders.note(holder.Fields, last, edits)
		} else if !isOld || len(edits) > 0 {
			h.t.plan.ofHolders.noteNew(item.Fields)
		}
		h.t.plan.Losses.Holders.count(removesAField(edits))
		if slices.ContainsFunc([]string{rpsl.FieldOrganisation, "org-name", abuseMailbox}, func(field string) bool { return stored[field] != "" && wanted[field] == "" }) {
			h.t.plan.Losses.noteMissing("holder "+h.name(id), last)
		}
		handles := handlesFor(wanted)
		if stored[fields.CustodyID] == "" {
			handles = []string{h.handleOf(id, holder, wanted)}
		}
		renames := !slices.Contains(handles, holder.Handle()) && !isFoundOnlyByHandle(id, holder, wanted[rpsl.FieldOrganisation])
		if renames && len(handles) == 1 && h.t.refusesHandle(id, handles[0]) {
			h.t.do(rename(id, handles[0])) // to be refused alone, without the other fields
			renames = false
		}
		if renames {
			h.withFreeHandle(handles, func(handle string) entry.Op {
				edits[entry.FieldHandle] = handle
				return &entry.SetFields{Holder: id, Fields: entry.NewFields(edits)}
			})
		} else if len(edits) > 0 {
			h.t.do(&entry.SetFields{Holder: id, Fields: entry.NewFields(edits)})
		}
	}
}

// endMovedKeys takes an organisation's key from a custodial holder that has left the dump, if another has it now.
func (h *holders) endMovedKeys(d *dump) {
	inDump, keys := map[entry.HolderID]bool{}, map[string]bool{}
	for _, item := range d.holders {
		if id, exists := h.matched[item.Holder]; exists {
			inDump[id], keys[rules.FoldHandle(item.Fields.Map()[rpsl.FieldOrganisation])] = true, true
		}
	}
	for id, holder := range h.t.before.Holders() {
		if key := holder.Fields.Get(rpsl.FieldOrganisation); key != "" && keys[rules.FoldHandle(key)] && !inDump[id] && !h.independent[id] && id != entry.Pool {
			h.t.do(&entry.SetFields{Holder: id, Fields: entry.Fields{}.With(rpsl.FieldOrganisation, "")})
		}
	}
}

// compare raises an alarm if the dump differs in the fields of a holder that signs for itself.
func (h *holders) compare(id entry.HolderID, holder rules.Holder, wanted, edits map[string]string) {
	if h.abroad[id] {
		h.t.alarm("%s signs for itself and stands for another registry, and the dump has it as the holder %q", h.name(id), wanted[entry.FieldHandle])
	}
	edits = h.t.withoutMadeUp(edits, holder.Fields, wanted[entry.FieldHandle])
	if names := h.contradicted(edits, lastWrite(holder)); len(names) > 0 {
		h.t.alarm("%s signs for itself, and the dump differs in its fields %v", h.name(id), names)
	}
}
