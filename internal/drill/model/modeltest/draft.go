package modeltest

import (
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/sig"
)

// within returns some consecutive atoms of one family.
func within(d dice, atoms model.Atoms) model.Range {
	i := d.IntN(len(atoms))
	r := atoms[i]
	for _, a := range atoms[i+1 : min(len(atoms), i+oneOf(d, 1, 2, 3, 4, 6, 20))] {
		if a.Family == r.Family {
			r.Last = a.Last
		}
	}
	return r
}

func (g *tangle) span() model.Range { return within(g.dice, g.believed.Atoms) }

func (g *tangle) fields(least int) (f entry.Fields) {
	for _, name := range []string{"a", "b-2", "handle"} {
		if g.percent(35) || name == "handle" && len(f) < least {
			f = f.With(name, oneOf(g.dice, "", "x", "X", "é\ny", "y", "pool"))
		}
	}
	return f
}

func (g *tangle) document() entry.Hash { return entry.Hash{byte(1 + g.IntN(3))} }

func (g *tangle) contact(k model.Key) entry.Contact {
	return entry.Contact{Key: sig.PublicKey(k), Roles: entry.Roles(oneOf(g.dice, 7, 7, g.IntN(8))), Details: oneOf(g.dice, entry.Hash{}, g.document())}
}

// owner mostly returns a believed holder of some of r.
func (g *tangle) owner(r model.Range) entry.Hash {
	if atoms := g.believed.Atoms.In(r); len(atoms) > 0 && g.percent(92) {
		if h, held := g.believed.Holdings[pick(g.dice, atoms)]; held {
			return entry.Hash(h.Holder)
		}
	}
	return entry.Hash(pick(g.dice, g.holders))
}

func (g *tangle) op() entry.Op {
	if g.sets && g.percent(50) {
		return g.setOp()
	}
	holder, key, r := entry.Hash(pick(g.dice, g.holders)), sig.PublicKey(pick(g.dice, memberKeys)), g.span()
	roll := g.IntN(100)
	if g.contested {
		if g.disputed.Key == (model.Key{}) || g.percent(4) {
			g.disputed = model.Seat{Holder: oneOf(g.dice, model.Hash(holder), model.Pool), Key: model.Key(key)}
		}
		if g.percent(70) {
			holder, key = entry.Hash(g.disputed.Holder), sig.PublicKey(g.disputed.Key)
		}
		// Favour the operations on holders, and among them bindings and withdrawals.
		roll = oneOf(g.dice, roll, roll, roll, roll, 8+g.IntN(31), 8+g.IntN(31), 15+g.IntN(19), 29+g.IntN(10))
	}
	if g.rangesFoundedIn > 0 && len(g.holders) > 2 && g.percent(25) {
		return g.rangeOp(holder, key)
	}
	switch {
	case roll < 2, len(g.holders) < 4 && roll < 30:
		return &entry.Enrol{Fields: g.fields(0), Setup: g.setup(), LastResort: g.percent(60)}
	case roll < 8, len(g.believed.Holdings) < len(g.believed.Atoms)/2 && roll < 45:
		return &entry.AddNumbers{Range: theirRange(r)}
	case roll < 11:
		return &entry.SetFields{Holder: holder, Fields: g.fields(1)}
	case roll < 15:
		return &entry.SetThreshold{Holder: holder, Role: oneOf(g.dice, entry.RoleTransfer, entry.RoleManage), Need: oneOf[uint8](g.dice, 1, 1, 2, 3)}
	case roll < 22:
		return &entry.AddContact{Holder: holder, Contact: g.contact(model.Key(key))}
	case roll < 24:
		return &entry.RemoveContact{Holder: holder, Key: key}
	case roll < 29:
		return &entry.SetRole{Holder: holder, Key: key, Role: entry.Roles(pick(g.dice, model.Roles)), Grant: g.percent(65)}
	case roll < 32:
		return &entry.SetDetails{Holder: holder, Key: key, Details: g.contact(model.Key(key)).Details}
	case roll < 34:
		second := entry.Binding{Holder: entry.Hash(pick(g.dice, g.holders)), Key: sig.PublicKey(pick(g.dice, memberKeys))}
		bindings := []entry.Binding{{Holder: holder, Key: key}, second}[:1+g.IntN(2)]
		if g.percent(g.either(10, 50)) {
			replacement := entry.Binding{Holder: oneOf(g.dice, holder, holder, second.Holder)}
			bindings = slices.Insert(bindings, g.IntN(len(bindings)+1), replacement)
		}
		return &entry.BindKeys{Bindings: bindings}
	case roll < 36:
		return &entry.Erase{Holder: holder, Index: g.Uint64N(2), Document: g.document()}
	case roll < 39:
		for _, b := range slices.Backward(g.hidden) {
			if c := model.ParseChange(b); c != nil && c.Op == model.Move && g.percent(60) {
				return &entry.Withdraw{Holder: oneOf(g.dice, entry.Hash(c.Holder), entry.Hash(c.Buyer), holder), Transfer: entry.ID(c.ID)}
			}
		}
		return &entry.Withdraw{Holder: holder, Transfer: g.document()}
	case roll < 56:
		return &entry.Transfer{From: g.owner(r), To: holder, Range: theirRange(r), KeepAssignments: g.percent(50),
			Expires: g.Uint64N(2), Evidence: []entry.Hash{g.document(), g.document()}[:g.IntN(3)]}
	case roll < 61:
		return &entry.AddEvidence{Holder: g.owner(r), Range: theirRange(r), Document: g.document()}
	}
	if len(g.names) < 3 || g.percent(4) {
		g.names = append(g.names, model.Name{Assignment: g.percent(70), Range: r})
	}
	name := pick(g.dice, g.names)
	r = oneOf(g.dice, name.Range, within(g.dice, g.believed.Atoms.In(name.Range)))
	op := &entry.RecordOp{Action: oneOf[entry.Code](g.dice, 32, 32, 33, 33, 33, 34), Holder: g.owner(r), Name: theirName(name), Addresses: theirRange(r)}
	if op.Action != model.DeleteRecord {
		op.Fields = g.fields(int(op.Action - model.CreateRecord))
	}
	if op.Action == model.CreateRecord && g.merges.percent(50) {
		op.Fields = merging(op.Fields)
	}
	return op
}

// merging puts a merge's flag before the fields.
func merging(f entry.Fields) entry.Fields {
	return slices.Concat(entry.Fields{}.With(model.MergeFlag, ""), f)
}

func (g *tangle) stamp() entry.Stamp {
	g.seq++
	if g.contested && g.percent(35) {
		return entry.Stamp{Seen: g.Size - min(g.Size, g.Uint64N(80)), Seq: g.seq}
	}
	if g.percent(80) {
		return entry.Stamp{Seen: g.Size - min(g.Size, oneOf[uint64](g.dice, 0, 0, 0, 1, 3)), Seq: g.seq}
	}
	if len(g.logged) > 0 && g.percent(30) {
		return entry.Stamp(model.ParseChange(g.Entries[g.logged[max(0, len(g.logged)-1-g.IntN(20))]]).Stamp)
	}
	back := oneOf(g.dice, 0, g.Uint64N(30), g.Uint64N(30), g.Uint64N(g.Size+1), g.Size, 1<<22, 1<<22+1)
	return entry.Stamp{
		Seen: oneOf(g.dice, g.Size+1, math.MaxUint64, g.Epochs[len(g.Epochs)-1].Index, g.Size-min(g.Size, back), g.Size-min(g.Size, back), g.Size-min(g.Size, back)),
		Seq:  oneOf(g.dice, 0, 1, g.seq, math.MaxUint64),
	}
}

// entitled returns keys that the believed state takes for c's authority.
func (g *tangle) entitled(c *model.Change) (keys []model.Key) {
	order := func() { keys = append(keys, g.believed.Trustees[g.IntN(2):][:g.believed.Threshold]...) }
	switch {
	case c.Op == model.Enrol:
		for _, m := range c.Setup.Members {
			keys = append(keys, m.Key)
		}
	case c.Op == model.BindKeys:
		order()
	case c.Op == model.SetDetails && private[c.Member.Key] != nil && g.percent(50):
		keys = append(keys, c.Member.Key)
	default:
		for _, d := range g.believed.Demands(c) {
			for _, i := range g.Perm(len(everyKey)) {
				if d.Need > 0 && g.believed.Has(d.Holder, everyKey[i], d.Role) {
					keys, d.Need = append(keys, everyKey[i]), d.Need-1
				}
			}
			if d.Need > 0 || g.percent(g.either(4, 45)) {
				order()
			}
		}
		if g.rangesFoundedIn > 0 {
			keys = g.withRangedKey(c.Holder, keys)
		}
	}
	return keys
}

// mutate damages b, mostly in the ways that only a strict parser notices.
func mutate(d dice, b []byte) []byte {
	b, i := slices.Clone(b), d.IntN(len(b))
	switch d.IntN(7) {
	case 0:
		return b[:i]
	case 1:
		return slices.Insert(b, i+1, byte(d.IntN(3)))
	case 2:
		return slices.Delete(b, i, i+1)
	case 3:
		return slices.Replace(b, i, i+1, b[i]|0x80, 0)
	case 4:
		b[i] ^= 1 << d.IntN(8)
	default:
		b[i] = oneOf(d, 0, 1, 2, 3, 4, 6, 8, 9, '\r', 16, 17, 32, 33, 34, 0x7f, 0xff, b[i]+1, b[i]-1)
	}
	return b
}

// spoil adds a signature that must not count, or damages one.
func (g *tangle) spoil(all []entry.Signature) []entry.Signature {
	// With a key of small order, the identity and a zero scalar sign everything.
	weak := entry.Signature{Key: oneOf(g.dice, sig.PublicKey{1}, sig.PublicKey{}, sig.PublicKey{0: 1, 31: 0x80}), Value: sig.Signature{1}}
	if len(all) == 0 || g.percent(25) {
		return append(all, weak)
	}
	i := g.IntN(len(all))
	bad := all[i]
	bad.Value[g.IntN(64)] ^= 1 << g.IntN(8)
	return slices.Replace(all, i, i+1, oneOf(g.dice, []entry.Signature{bad}, []entry.Signature{bad, all[i]}, []entry.Signature{all[i], bad}, []entry.Signature{all[i], all[i]})...)
}

// draft returns a change's bytes, and whether it is a forgery.
func (g *tangle) draft() ([]byte, bool) {
	c := entry.Change{Context: entry.Hash(g.believed.Context), Stamp: g.stamp(), Op: g.op()}
	if g.percent(2) {
		c.Context = entry.Hash(oneOf(g.dice, model.Hash{}, pick(g.dice, g.contexts)))
	}
	body := c.AppendBody(nil)
	if g.percent(3) {
		body = mutate(g.dice, body)
	}
	var keys []model.Key
	if parsed := model.ParseChange(append(slices.Clone(body), 0)); parsed != nil {
		keys = g.entitled(parsed)
	}
	forged := g.percent(g.forgery)
	if forged {
		keys = keys[:g.IntN(max(1, len(keys)))]
	}
	if g.percent(15) || forged && g.percent(70) {
		keys = append(keys, pick(g.dice, slices.Concat(memberKeys, trusteeKeys)))
	}
	signatures := sign(body, slices.DeleteFunc(keys, func(k model.Key) bool { return private[k] == nil }))
	if g.percent(5) || forged && g.percent(30) {
		signatures = g.spoil(signatures)
	}
	return entry.AppendSignatures(body, signatures), forged
}

func (g *tangle) change() {
	if g.setsFoundedIn > 0 && g.percent(50) {
		g.setStep()
		return
	}
	b, forged := g.draft()
	switch {
	case g.percent(2):
		g.submit(mutate(g.dice, b), true)
	case g.percent(g.either(6, 30)):
		g.hidden = append(g.hidden[max(0, len(g.hidden)-g.either(5, 12)):], b)
	default:
		g.submit(b, forged)
	}
}
