package history

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// Options say which history to generate. The same options give the same bytes.
type Options struct {
	Changes uint64 `json:"changes"`
	Attack  string `json:"attack"`
	Seed    uint64 `json:"seed"`
	// RecordFactor multiplies the number of records, by up to 10.
	RecordFactor int `json:"record_factor"`
	// Rules is the version of the rules that the registry is founded with, or 0 for
	// the newest. Release 0.3.0 can recover a history of version 2.
	Rules uint32 `json:"rules,omitempty"`
}

// The limits of Options.Changes.
const (
	MinChanges = 2000
	MaxChanges = 2_000_000_000
)

// Who runs the simulated registry.
const (
	Replicas      = 5
	Backups       = 2
	Mirrors       = 3
	Witnesses     = 40
	WitnessQuorum = 25
	Trustees      = 5
	TrusteeQuorum = 3
)

// Key returns the history's key of that name, such as "log" or "witness7".
func (o Options) Key(name string) *sig.PrivateKey { return sig.KeyFromSeed(secret(o.Seed, name, 0)) }

func (o Options) fastKey(name string) *fastsign.Key {
	key := fastsign.KeyFromSeed(secret(o.Seed, name, 0))
	return &key
}

// The names of the keys that have no number.
const (
	LogKey    = "log"
	VictimKey = "victim"
)

// Name returns the name of the nth node or key of a kind, such as "mirror0".
func Name(kind string, n int) string { return fmt.Sprintf("%s%d", kind, n) }

// A world is all that is fixed before the first change. Goroutines share it.
type world struct {
	Options
	attack attack
	shape  shape
	mix    mix

	chain      *trust.Chain
	context    entry.Hash
	founded    *state.State
	founding   [][]byte // the log's first entries
	registrars [3]*fastsign.Key

	start, end cadence
	growUntil  uint64 // the change by which every place has appeared
	// spoilFrom are changes, in order. The next edit from each has a bad signature.
	spoilFrom []uint64
	layout    *layout
	plot      *plot
	keyring   *keyring
	words     *vocabulary
}

// A mix weighs the kinds of move that are not growth.
type mix struct{ edits, churn, contacts, total int }

func newWorld(o Options) (*world, error) {
	o.Attack, o.RecordFactor = cmp.Or(o.Attack, Standard), cmp.Or(o.RecordFactor, 1)
	if o.Changes < MinChanges || o.Changes > MaxChanges {
		return nil, fmt.Errorf("cannot generate %d changes: ask for %d to %d", o.Changes, MinChanges, MaxChanges)
	}
	if o.RecordFactor < 1 || o.RecordFactor > 10 {
		return nil, fmt.Errorf("cannot multiply the records by %d: ask for 1 to 10", o.RecordFactor)
	}
	if o.Rules > rules.Version {
		return nil, fmt.Errorf("there is no version %d of the rules: ask for 1 to %d", o.Rules, rules.Version)
	}
	attack, err := findAttack(o.Attack)
	if err != nil {
		return nil, err
	}
	dice := newRandom(o.Seed, streamShape, 0)
	w := &world{Options: o, attack: attack, shape: attack.shape(&dice)}
	w.words, w.keyring = newVocabulary(o.Seed), newKeyring(o.Seed, 2*o.Changes)
	if err := w.found(); err != nil {
		return nil, err
	}
	w.start = newCadence(o.Seed, uint64(len(w.founding)), o.Changes)
	w.end = w.start
	w.end.seek(o.Changes)

	changes := int(o.Changes)
	holders := min(max(1000, changes/20_000), changes/50)
	w.layout = newLayout(o.Seed, holders, changes*o.RecordFactor/150, w.shape)
	w.spoilFrom = pickSpoiled(o)
	w.growUntil = o.Changes * 95 / 100
	// Growth is enrolments, allocations and creates, so each comes off its share.
	share := func(percent, growth int) int { return max(changes*percent/100-growth, changes/1000) }
	w.mix = mix{edits: share(90, 0), churn: share(8, len(w.layout.places)), contacts: share(1, holders)}
	w.mix.total = w.mix.edits + w.mix.churn + w.mix.contacts + share(1, len(w.layout.blocks))
	w.plot, err = newPlot(w, attack.script)
	return w, err
}

// pickSpoiled picks a few places for bad signatures, anywhere in the history, so
// that a recovery that leaves out any share of the checks is found out by some seed.
func pickSpoiled(o Options) []uint64 {
	dice := newRandom(o.Seed, streamSpoil, 0)
	places := make([]uint64, dice.between(4, 8))
	for i := range places {
		places[i] = uint64(dice.below(int(o.Changes)))
	}
	slices.Sort(places)
	return places
}

// found signs the founding record. It holds no addresses: whoever starts
// the nodes adds them to a copy of the trust file.
func (w *world) found() error {
	config := trust.Config{
		Rules: cmp.Or(w.Rules, rules.Version), LogKey: w.Key(LogKey).Public(), TrusteeQuorum: TrusteeQuorum,
		Witnesses: w.group("witness", Witnesses, WitnessQuorum), Mirrors: w.group("mirror", Mirrors, Mirrors-1),
	}
	for i := range Trustees {
		config.Trustees = append(config.Trustees, trust.Trustee{Name: Name("trustee", i), Key: w.Key(Name("trustee", i)).Public()})
	}
	record := &trust.Record{Registry: "drill.example", Epoch: 1, Kind: trust.Founding, Head: checkpoint.EmptyTree(), Config: config}
	record.Pool = entry.Setup{TransferThreshold: 1, ManageThreshold: 1}
	for i := range w.registrars {
		w.registrars[i] = w.fastKey(Name("registrar", i))
		record.Pool.Contacts = append(record.Pool.Contacts, entry.Contact{Key: w.registrars[i].Public, Roles: entry.AllRoles})
	}
	txn := state.Empty().Begin()
	rules.OpenEpoch(txn, record.Effect())
	w.founded, w.context = txn.Commit(), record.Context()
	record.StateRoot = w.founded.Root()
	for i := range TrusteeQuorum {
		record.Sign(w.Key(Name("trustee", i)))
	}
	w.founding = append(entry.EpochParts(record.Marshal()), entry.Seal(record.StateRoot))
	var err error
	w.chain, err = trust.NewChain(record)
	return err
}

func (w *world) group(kind string, members, quorum int) trust.Group {
	g := trust.Group{Quorum: quorum}
	for i := range members {
		name := Name(kind, i)
		g.Members = append(g.Members, trust.Cosigner{Name: name, Key: w.Key(name).Public()})
	}
	return g
}

// logSigner signs checkpoints, for the replicas and for the intruder alike.
func (w *world) logSigner() *checkpoint.Signer {
	return checkpoint.NewSigner(w.chain.Current().Origin, w.Key(LogKey))
}
