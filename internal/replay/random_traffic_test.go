package replay_test

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// step logs one entry. It stays with one record for a while, since a fast path goes
// wrong when something rare befalls a record between two ordinary edits.
func (h *history) step() {
	if h.oneIn(h.stay) {
		h.focus = h.names[pick(h.dice, h.skewed(len(h.names)), h.IntN(len(h.names)))]
	}
	switch {
	case h.oneIn(h.upperOdds):
		h.upperChange()
	case h.oneIn(h.tradeOdds):
		h.trade()
	case h.oneIn(2*h.faultOdds) && !h.calm:
		h.oddEntry()
	case h.bigNames > 0 && h.oneIn(500):
		h.flawlessly(h.overfill)
	default:
		h.recordChange()
	}
}

func (h *history) recordOp(action entry.Code, fields entry.Fields) *entry.RecordOp {
	return &entry.RecordOp{Action: action, Holder: h.holderAt(h.focus.Range), Name: h.focus, Addresses: h.focus.Range, Fields: fields}
}

func (h *history) write(action entry.Code, fields entry.Fields) {
	op := h.recordOp(action, fields)
	h.submit(op, h.signersFor(op.Holder, entry.RoleEdit))
}

// overfill makes the record in focus too large: bit by bit, or at once after an edit.
func (h *history) overfill() {
	h.write(entry.CodeCreateRecord, entry.Fields{}.With("descr", strings.Repeat("x", 7000)))
	edits, length, all := pick(h.dice, 1, 32), pick(h.dice, 1024, 2000), map[string]string{}
	for i, name := range fieldNames[:32] {
		all[name] = strings.Repeat("y", 1100)
		if i > 0 && i <= edits {
			h.write(entry.CodeEditRecord, entry.Fields{}.With(name, strings.Repeat("y", length)))
		}
	}
	if edits == 1 {
		h.write(entry.CodeCreateRecord, entry.NewFields(all))
	}
}

func (h *history) recordChange() {
	name, op := h.focus, h.recordOp(entry.CodeEditRecord, nil)
	live, blanks := false, map[string]string{}
	for piece := range h.txn.Record(name).Pieces(name) {
		live = live || piece.Cell.Live()
		for field := range piece.Cell.Open().Fields.Map() {
			blanks[field] = ""
		}
	}
	switch {
	case !live && !h.oneIn(4) || h.oneIn(12):
		op.Action = entry.CodeCreateRecord
	case h.oneIn(12):
		op.Action = entry.CodeDeleteRecord
	}
	if op.Action != entry.CodeDeleteRecord {
		op.Fields = h.fields(h.fieldNames, slices.Contains(h.names[:h.bigNames], name))
	}
	switch {
	case op.Action == entry.CodeCreateRecord && h.oneIn(2):
		op.Fields = op.Fields.WithMergeFlag()
	case op.Action == entry.CodeEditRecord && len(blanks) > 0 && h.oneIn(12):
		op.Fields = entry.NewFields(blanks) // which ends a holding's own record
	}
	if h.oneIn(h.partOdds) {
		op.Addresses = h.partOf(name.Range)
	}
	h.submit(op, h.signersFor(op.Holder, entry.RoleEdit))
}

// trade moves the record in focus, or some of it, or its neighbours too.
func (h *history) trade() {
	r := pick(h.dice, h.focus.Range, h.around(h.focus.Range), h.around(h.focus.Range), h.partOf(h.focus.Range))
	op := &entry.Transfer{From: h.holderAt(r), To: pick(h.dice, h.holders...), Range: r, KeepAssignments: !h.oneIn(3)}
	if h.oneIn(4) {
		op.Expires, op.Evidence = uint64(h.IntN(2)), []entry.Hash{h.hash()}
	}
	h.transfer(op)
	if h.oneIn(2) { // and back, so that holdings are not all in shreds
		h.transfer(&entry.Transfer{From: op.To, To: op.From, Range: r, KeepAssignments: !h.oneIn(3)})
	}
}

func (h *history) partiesTo(op *entry.Transfer) []*fastsign.Key {
	return slices.Concat(h.signersFor(op.From, entry.RoleTransfer), h.signersFor(op.To, entry.RoleTransfer))
}

// withdrawByOrder returns a draft of a transfer that the trustees have withdrawn.
func (h *history) withdrawByOrder() *entry.Change {
	seller := h.holderAt(h.focus.Range)
	c := h.draft(&entry.Transfer{From: seller, To: pick(h.dice, h.holders...), Range: h.focus.Range})
	h.submit(&entry.Withdraw{Holder: seller, Transfer: c.ID()}, h.trustees[:2])
	return c
}

func (h *history) transfer(op *entry.Transfer) {
	keys := h.partiesTo(op)
	if !h.oneIn(10) {
		keys = append(keys, h.registrar)
	}
	if party := pick(h.dice, op.From, op.To); h.oneIn(20) && party != entry.Pool {
		c := h.draft(op)
		h.submit(&entry.Withdraw{Holder: party, Transfer: c.ID()}, h.signersFor(party, entry.RoleTransfer))
		h.signAndLog(c, keys)
		return
	}
	h.submit(op, keys)
}

// upperChange mostly changes who may edit the record in focus.
func (h *history) upperChange() {
	holder, key := h.holderAt(h.focus.Range), pick(h.dice, h.keys...).Public
	if h.oneIn(2) {
		key = h.signersFor(holder, entry.RoleEdit)[0].Public
	}
	role, keys := pick(h.dice, entry.RoleEdit, entry.RoleEdit, entry.RoleTransfer, entry.RoleManage), h.signersFor(holder, entry.RoleManage)
	var op entry.Op
	switch h.IntN(16) {
	case 0:
		h.enrol()
		return
	case 1, 2:
		op = &entry.RemoveContact{Holder: holder, Key: key}
	case 3, 4, 5:
		op = &entry.SetRole{Holder: holder, Key: key, Role: role, Grant: h.oneIn(2)}
	case 6:
		op = &entry.SetThreshold{Holder: holder, Role: pick(h.dice, entry.RoleTransfer, entry.RoleManage), Need: uint8(1 + h.skewed(2))}
	case 7:
		op = &entry.SetDetails{Holder: holder, Key: key, Details: h.hash()}
	case 8:
		op = &entry.SetFields{Holder: holder, Fields: pick(h.dice, h.fields(3, false), h.handle())}
	case 9:
		op, keys = &entry.BindKeys{Bindings: []entry.Binding{{Holder: holder}, {Holder: holder, Key: key}}[h.IntN(2):]}, h.trustees[:2]
	case 10:
		op = &entry.AddEvidence{Holder: holder, Range: h.around(h.focus.Range), Document: h.hash()}
	case 11:
		op = &entry.Erase{Holder: holder, Index: uint64(h.IntN(3)), Document: h.hash()}
	case 12:
		op, keys = &entry.AddNumbers{Range: h.around(h.focus.Range)}, h.signersFor(entry.Pool, entry.RoleTransfer)
	default:
		op = &entry.AddContact{Holder: holder, Contact: entry.Contact{Key: key, Roles: pick(h.dice, entry.AllRoles, entry.AllRoles, role)}}
	}
	_, binds := op.(*entry.BindKeys)
	_, addsNumbers := op.(*entry.AddNumbers)
	if h.calm && (binds || holder == entry.Pool && !addsNumbers) {
		return
	}
	h.submit(op, keys)
}

func (h *history) hash() entry.Hash { return entry.Hash{byte(1 + h.IntN(4))} }

// handle is sometimes taken, and sometimes not allowed.
func (h *history) handle() entry.Fields {
	return entry.Fields{}.With(entry.FieldHandle, fmt.Sprint(pick(h.dice, "org", "ORG", "Org", "AS"), h.IntN(30)))
}

func (h *history) enrol() {
	first := h.IntN(len(h.keys) - 1)
	keys := h.keys[first : first+2]
	c := h.draft(&entry.Enrol{Fields: h.handle(), Setup: *setupOf(keys...), LastResort: !h.oneIn(5)})
	h.holders = append(h.holders, c.ID())
	h.signAndLog(c, []*fastsign.Key{keys[0], pick(h.dice, h.registrar, h.registrar, keys[1])})
}

// oddEntry logs an old change again, or something that is no change.
func (h *history) oddEntry() {
	old := h.log.at(h.logged[len(h.logged)-1-h.skewed(len(h.logged))])
	if old == nil {
		return
	}
	h.add(pick(h.dice, old, old, old, old[:len(old)/2], append(slices.Clone(old), 0), filler, []byte{}))
}

// holderAt is usually one who holds some of r.
func (h *history) holderAt(r number.Range) entry.HolderID {
	holdings := h.txn.Holdings(r, nil)
	if len(holdings) == 0 || h.oneIn(h.faultOdds) {
		return pick(h.dice, h.holders...)
	}
	return pick(h.dice, holdings...).Holder
}

// signersFor are usually keys with the holder's authority in a role. There is at least one.
func (h *history) signersFor(holder entry.HolderID, role entry.Roles) (keys []*fastsign.Key) {
	if h.oneIn(h.faultOdds) {
		return []*fastsign.Key{pick(h.dice, h.keys...)}
	}
	for _, key := range h.keys {
		if h.txn.Contact(holder, key.Public).Roles&role != 0 && h.maySign(key) {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 || h.oneIn(h.orderOdds) && h.maySign(h.trustees[0]) {
		return h.trustees[:pick(h.dice, 1, 2, 2)]
	}
	if role == entry.RoleEdit && !h.oneIn(h.faultOdds) {
		return []*fastsign.Key{pick(h.dice, keys...)}
	}
	return keys[:min(len(keys), 2)]
}

func (h *history) maySign(key *fastsign.Key) bool {
	return !h.calm || h.ordersToo || !slices.Contains(h.keys[:everTrustees], key)
}

// stamp is usually fresh. Otherwise it is at one of the edges that the rules have.
func (h *history) stamp() entry.Stamp {
	now := h.log.size
	s := entry.Stamp{Seen: now - uint64(h.skewed(2)), Seq: now<<20 + uint64(h.IntN(3))}
	if h.lastSeen > 0 {
		s.Seen = h.lastSeen
	}
	used := h.stamps[h.focus]
	if h.oneIn(h.staleOdds) && len(used) > 0 {
		s = used[len(used)-1-h.skewed(len(used))]
		s.Seq += pick[uint64](h.dice, 0, 0, 1, math.MaxUint64)
	} else if h.oneIn(h.edgeOdds) {
		edge := now - min(now, rules.Window)
		s.Seen = pick(h.dice, edge, max(edge, 1)-1, edge+1)
	} else if h.oneIn(h.faultOdds) {
		s.Seen = pick(h.dice, now+1, now+1<<32, math.MaxUint64, 0)
	} else if h.oneIn(h.faultOdds) {
		s.Seq = pick[uint64](h.dice, 0, math.MaxUint64)
	}
	h.stamps[h.focus] = append(used, s)
	return s
}

func (h *history) draft(op entry.Op) *entry.Change {
	c := &entry.Change{Context: h.epochs[len(h.epochs)-1].Context, Stamp: h.stamp(), Op: op}
	if h.oneIn(2 * h.faultOdds) {
		c.Context = entry.Hash{byte(h.IntN(len(h.epochs) + 2))} // an earlier one, or the next
	}
	return c
}

func (h *history) submit(op entry.Op, keys []*fastsign.Key) { h.signAndLog(h.draft(op), keys) }

func (h *history) signAndLog(c *entry.Change, keys []*fastsign.Key) {
	c.Signatures = nil
	for i, key := range keys {
		if slices.Contains(keys[:i], key) || !h.maySign(key) {
			continue
		}
		s := entry.Signature{Key: key.Public, Value: h.signer.Sign(key, c.ID())}
		if h.spoilNext {
			// A good signature of something else shows only in a sum, which may be put off.
			s.Value, h.spoilNext = h.signer.Sign(key, entry.ID{}), false
			h.log.spoiled[s.Value] = true
		} else if h.oneIn(2 * h.faultOdds) {
			s.Value[h.IntN(len(sig.Signature{}))] ^= 1 << h.IntN(8)
			h.log.spoiled[s.Value] = true
		}
		c.Signatures = append(c.Signatures, s)
	}
	h.add(c.Bytes())
}

// add logs an entry, and applies it as a registry that checks no signature would.
// Later changes then rely on forgeries.
func (h *history) add(b []byte) {
	if c, err := entry.ParseChange(b); err == nil {
		rules.Apply(h.txn, rules.NewAct(h.log.size, c.ID(), c, func(int) bool { return true }))
		h.logged = append(h.logged, h.log.size)
	} else {
		rules.Import(h.txn, h.log.size, b)
	}
	h.log.append(b)
	if h.sealOdds > 0 && h.oneIn(h.sealOdds) {
		h.log.append(filler)
	}
}

func setupOf(keys ...*fastsign.Key) *entry.Setup {
	setup := &entry.Setup{TransferThreshold: 1, ManageThreshold: 1}
	for _, key := range keys {
		setup.Contacts = append(setup.Contacts, entry.Contact{Key: key.Public, Roles: entry.AllRoles})
	}
	return setup
}
