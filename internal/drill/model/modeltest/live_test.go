package modeltest

import (
	"math/rand/v2"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

var (
	honestKeys, thiefKeys = named("honest", 4), named("thief", 2)
	// The intruder has the first registrar key, which the staff go on using.
	registrarKeys = named("registrar", 2)
	knownKeys     = slices.Concat(honestKeys, thiefKeys, registrarKeys, trusteeKeys)
)

// A live registry is run by the product's own admission, except when the
// intruder forces a change. Honest parties see only its corrupted state.
type live struct {
	*scene
	dice
	txn            *state.Txn
	atoms          model.Atoms
	holders, mules []model.Hash
	names          []model.Name
	waiting        []*entry.Change // honest, and signed a while ago

	// The ground truth, which no replay is told.
	forged   map[uint64]bool
	provider map[model.Thing]uint64
	relied   map[uint64]map[model.Thing]uint64
	ruling   rules.Ruling
}

func newLive(seed, version uint64) *live {
	w := &live{
		scene: newScene(registrarKeys[0]), dice: dice{rand.New(rand.NewPCG(seed, 4))}, txn: state.Empty().Begin(), holders: []model.Hash{model.Pool},
		forged: map[uint64]bool{}, provider: map[model.Thing]uint64{}, relied: map[uint64]map[model.Thing]uint64{},
	}
	w.Epochs[0].Version, w.Epochs[0].Pool = version, new(everyRole(registrarKeys...))
	rules.OpenEpoch(w.txn, w.Epochs[0])
	for i := range byte(10) {
		w.atoms = append(w.atoms, model.Range{Family: 4, First: model.Number{15: i}, Last: model.Number{15: i}})
	}
	return w
}

func corrupted(seed, version uint64) *live {
	w := newLive(seed, version)
	for range 100 {
		w.behave()
	}
	w.ruling.Stolen = []rules.Theft{{Key: sig.PublicKey(registrarKeys[0]), From: w.Size}}
	if seed%2 == 1 {
		w.ruling.Stolen = append(w.ruling.Stolen, rules.Theft{Key: sig.PublicKey(honestKeys[3]), From: w.Size})
	}
	forgery := oneOf(w.dice, 3, 10, 25)
	for range 500 {
		switch {
		case !w.percent(forgery):
			w.behave()
		case w.percent(15):
			w.repeat()
		default:
			w.forge()
		}
	}
	w.recover(spareKeys[0], w.ruling)
	return w
}

// op picks something to do on the state as it is shown. Text and new contacts
// are the actor's own, and the rest may be anyone's.
func (w *live) op(text string, own []model.Key) entry.Op {
	holder, r := entry.Hash(pick(w.dice, w.holders)), theirRange(within(w.dice, w.atoms))
	key := sig.PublicKey(oneOf(w.dice, pick(w.dice, honestKeys), pick(w.dice, honestKeys), pick(w.dice, thiefKeys)))
	fields := entry.Fields{}.With(oneOf(w.dice, "a", "b"), text)
	roll := w.IntN(100)
	name := model.Name{Assignment: w.percent(70), Range: rangeOf(r)}
	if roll >= 60 && len(w.names) > 0 && w.percent(80) {
		name = pick(w.dice, w.names)
		r = theirRange(oneOf(w.dice, name.Range, within(w.dice, w.atoms.In(name.Range))))
	}
	owner := holder
	if held := w.txn.Holdings(r, nil); len(held) > 0 {
		owner = pick(w.dice, held).Holder
	}
	switch {
	case roll < 10 && len(w.holders) < 6:
		handle := entry.Fields{}.With("handle", text+string(rune('a'+len(w.holders))))
		return &entry.Enrol{Fields: handle, Setup: everyRole(own[:2]...), LastResort: true}
	case roll < 13:
		return &entry.AddNumbers{Range: r}
	case roll < 15:
		return &entry.SetFields{Holder: holder, Fields: fields}
	case roll < 20:
		return &entry.SetThreshold{Holder: holder, Role: oneOf(w.dice, entry.RoleTransfer, entry.RoleManage), Need: oneOf[uint8](w.dice, 1, 2)}
	case roll < 26:
		return &entry.AddContact{Holder: holder, Contact: entry.Contact{Key: sig.PublicKey(pick(w.dice, own)), Roles: entry.Roles(1 + w.IntN(7))}}
	case roll < 29:
		return &entry.RemoveContact{Holder: holder, Key: key}
	case roll < 34:
		return &entry.SetRole{Holder: holder, Key: key, Role: entry.Roles(pick(w.dice, model.Roles)), Grant: w.percent(60)}
	case roll < 36:
		return &entry.SetDetails{Holder: holder, Key: key}
	case roll < 37:
		return &entry.BindKeys{Bindings: []entry.Binding{{Holder: holder, Key: sig.PublicKey(pick(w.dice, own))}}}
	case roll < 38:
		return &entry.Withdraw{Holder: holder, Transfer: entry.Hash{byte(w.Size), byte(w.Size >> 8)}}
	case roll < 56 && owner != holder:
		return &entry.Transfer{From: owner, To: holder, Range: r, KeepAssignments: w.percent(60)}
	case roll < 60:
		return &entry.AddEvidence{Holder: owner, Range: r, Document: entry.Hash{byte(w.Size), byte(w.Size >> 8)}}
	}
	op := &entry.RecordOp{Action: oneOf[entry.Code](w.dice, 32, 32, 33, 33, 33, 34), Holder: owner, Name: theirName(name), Addresses: r}
	if op.Action != model.DeleteRecord {
		op.Fields = fields
	}
	switch {
	case w.Epochs[0].Version < 5:
	case op.Action == model.CreateRecord && w.percent(50):
		op.Fields = merging(fields)
	case op.Action == model.EditRecord && w.percent(25):
		op.Fields = entry.Fields{}.With(oneOf(w.dice, "a", "b"), "")
	}
	return op
}

// asked returns the parties to op and the role in which they sign.
func asked(op entry.Op) ([]entry.HolderID, byte) {
	switch op.Code() {
	case model.AddNumbers, model.Move, model.Withdraw:
		return op.Parties(), model.RoleTransfer
	case model.SetFields, model.AddEvidence, model.CreateRecord, model.EditRecord, model.DeleteRecord:
		return op.Parties(), model.RoleEdit
	}
	return op.Parties(), model.RoleManage
}

// behave has honest parties sign what they mean, with as few keys as they are
// shown to need. A mule's keys sign for the mule when it deals with them.
func (w *live) behave() {
	if len(w.waiting) > 0 && w.percent(10) {
		w.admit(w.waiting[0])
		w.waiting = w.waiting[1:]
	}
	c := w.draft(w.op("honest", honestKeys[w.IntN(3):]))
	var keys []model.Key
	parties, role := asked(c.Op)
	for _, party := range parties {
		h, _ := w.txn.Holder(party)
		need, usable := h.Need(entry.Roles(role)), slices.Concat(honestKeys, registrarKeys)
		if len(parties) == 2 && slices.Contains(w.mules, model.Hash(party)) {
			usable = thiefKeys
		}
		for _, i := range w.Perm(len(usable)) {
			if need > 0 && byte(w.txn.Contact(party, sig.PublicKey(usable[i])).Roles)&role != 0 {
				keys, need = append(keys, usable[i]), need-1
			}
		}
		if c.Op.Code() == model.BindKeys || need > 0 && w.percent(20) {
			keys = append(keys, trusteeKeys[0])
		}
	}
	if op, ok := c.Op.(*entry.Enrol); ok {
		keys = append(keys, model.Key(op.Setup.Contacts[0].Key))
	}
	if c.Op.Code() == model.Enrol || c.Op.Code() == model.Move {
		keys = append(keys, pick(w.dice, registrarKeys))
	}
	if c.Signatures = sign(c.AppendBody(nil), keys); w.percent(10) {
		w.waiting = append(w.waiting, c)
	} else {
		w.admit(c)
	}
}

func (w *live) admit(c *entry.Change) {
	a := rules.NewAct(w.Size, c.ID(), c, func(int) bool { return true })
	if rules.Admit(w.txn, a, time.Time{}) != nil {
		return
	}
	// The trustees except what stolen keys honestly did. They review the
	// registrar's only where it acted for the pool, and not its mere approvals.
	for i := range w.ruling.Stolen {
		if i > 0 || slices.Contains(c.Op.Parties(), entry.Pool) {
			w.ruling.Stolen[i].Except = append(w.ruling.Stolen[i].Except, w.Size)
		}
	}
	w.relied[w.Size] = map[model.Thing]uint64{}
	for _, t := range w.uses(c) {
		if index, provided := w.provider[t]; provided {
			w.relied[w.Size][t] = index
		}
	}
	rules.Apply(w.txn, a)
	w.record(c)
}

// uses lists what an honest change took from the state that it was shown.
func (w *live) uses(theirs *entry.Change) (things []model.Thing) {
	c := model.ParseChange(theirs.Bytes())
	parties, role := asked(theirs.Op)
	for _, party := range parties {
		things = append(things, model.HolderExists(model.Hash(party)), model.ThresholdOf(model.Hash(party), role))
		for _, s := range c.Signatures {
			if byte(w.txn.Contact(party, sig.PublicKey(s.Key)).Roles)&role != 0 {
				things = append(things, model.HasRole(model.Seat{Holder: model.Hash(party), Key: s.Key}, role))
			}
		}
	}
	if c.Op == model.SetDetails || c.Op == model.SetRole && c.Flag {
		things = append(things, model.ContactExists(c.Seat()))
	}
	for _, atom := range w.atoms.In(c.Numbers) {
		if c.Op != model.AddNumbers {
			things = append(things, model.Holds(c.Holder, atom))
		}
		if c.Op == model.EditRecord {
			things = append(things, model.RecordAt(c.Name, atom))
		}
	}
	return things
}

// forge has the intruder sign with the keys that it has, and make the replicas
// apply the change as if everyone had signed.
func (w *live) forge() {
	c := w.draft(w.op("forged", thiefKeys))
	c.Signatures = sign(c.AppendBody(nil), []model.Key{pick(w.dice, thiefKeys), model.Key(pick(w.dice, w.ruling.Stolen).Key)}[:1+w.IntN(2)])
	w.force(c)
}

// repeat has the intruder log an honest change of before the break-in again,
// and make the replicas take it for new.
func (w *live) repeat() {
	w.force(must(entry.ParseChange(w.Entries[1+w.Uint64N(w.ruling.Stolen[0].From-1)])))
}

func (w *live) force(c *entry.Change) {
	a := rules.NewAct(w.Size, c.ID(), c, func(int) bool { return true })
	a.Stamp = entry.Stamp{Seen: w.Size}
	for _, k := range knownKeys {
		a.Signers = rules.AddSigner(a.Signers, sig.PublicKey(k))
	}
	before := w.txn.Commit()
	if outcome := rules.Apply(w.txn, a); !outcome.Clean() {
		w.txn = before.Begin()
		return
	}
	if c.Op.Code() == model.Enrol {
		w.mules = append(w.mules, model.Hash(a.ID))
		w.ruling.Void = append(w.ruling.Void, rules.Void{Index: w.Size, ID: a.ID})
	}
	w.forged[w.Size] = true
	w.record(c)
}

func (w *live) record(theirs *entry.Change) {
	c := model.ParseChange(theirs.Bytes())
	for _, t := range c.Provides(w.atoms.In(c.Numbers)) {
		w.provider[t] = w.Size
	}
	switch c.Op {
	case model.Enrol:
		w.holders = append(w.holders, c.ID)
	case model.CreateRecord:
		w.names = append(w.names[max(0, len(w.names)-4):], c.Name)
	}
	w.log(theirs.Bytes())
}
