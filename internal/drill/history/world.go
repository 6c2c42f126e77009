package history

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/internal/registry/found"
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
	// Records, unless 0, founds the registry with an import of so many, shared among Holders.
	Records int `json:"imported_records,omitempty"`
	Holders int `json:"imported_holders,omitempty"`
	// Rules is the version of the rules that the registry is founded with, or 0 for
	// the newest. Release 0.3.0 can recover a history of version 2.
	Rules uint32 `json:"rules,omitempty"`
	// DocumentSize is the least that a document takes, in bytes.
	DocumentSize int `json:"document_size,omitempty"`
	// Witnesses is how many there are, or 0 for 40. Five eighths of them are a quorum.
	Witnesses int `json:"witnesses,omitempty"`
	// OldKind founds the registry as release 0.7.0 did, with no votes and no escrow. Earlier Rules imply it.
	OldKind bool `json:"old_kind,omitempty"`
	// Years is how many the changes stand for, or 0 for 6. It sets the share of them that the intrusion takes.
	Years int `json:"years,omitempty"`
}

const usualYears, maxYears = 6, 100

func (o Options) years() uint64 { return uint64(cmp.Or(o.Years, usualYears)) }

// ChangesIn returns how many changes stand for so many days. The simulated clock agrees at 100 million
// changes a year, and a smaller history is a scale model.
func (o Options) ChangesIn(days int) uint64 { return o.Changes * uint64(days) / (365 * o.years()) }

// WitnessCount returns how many witnesses the history has.
func (o Options) WitnessCount() int { return cmp.Or(o.Witnesses, 40) }

// The limits of Options.Changes.
const (
	MinChanges = 2000
	MaxChanges = 2_000_000_000
)

// minWitnesses leaves room for a liar and for a witness that is ahead.
const minWitnesses = 7

// Who runs the simulated registry.
const (
	Replicas      = 5
	Backups       = 2
	Mirrors       = 3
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
	trustees   [TrusteeQuorum]*fastsign.Key

	start, end cadence
	// entryMicros is the mean time between two entries.
	entryMicros uint64
	growUntil   uint64 // the change by which every place has appeared
	// spoilFrom are changes, in order. The next edit from each has a bad signature.
	spoilFrom []uint64
	layout    *layout
	plot      *plot
	keyring   *keyring
	words     *vocabulary
}

// A mix weighs the kinds of move that are not growth.
type mix struct{ edits, churn, contacts, trades, total int }

func newWorld(o Options) (*world, error) {
	o.Attack, o.RecordFactor = cmp.Or(o.Attack, Standard), cmp.Or(o.RecordFactor, 1)
	if o.Changes < MinChanges || o.Changes > MaxChanges {
		return nil, fmt.Errorf("cannot generate %d changes: ask for %d to %d", o.Changes, MinChanges, MaxChanges)
	}
	if o.RecordFactor < 1 || o.RecordFactor > 10 {
		return nil, fmt.Errorf("cannot multiply the records by %d: ask for 1 to 10", o.RecordFactor)
	}
	if o.Years < 0 || o.Years > maxYears {
		return nil, fmt.Errorf("a history cannot stand for %d years: ask for 1 to %d", o.Years, maxYears)
	}
	if o.DocumentSize < 0 || o.DocumentSize > entry.MaxDocument {
		return nil, fmt.Errorf("a document cannot have %d bytes: ask for at most %d", o.DocumentSize, entry.MaxDocument)
	}
	if most := trust.MaxCosigners - Mirrors; o.WitnessCount() < minWitnesses || o.WitnessCount() > most {
		return nil, fmt.Errorf("a history cannot have %d witnesses: ask for %d to %d", o.Witnesses, minWitnesses, most)
	}
	if o.Rules > rules.Version {
		return nil, fmt.Errorf("there is no version %d of the rules: ask for 1 to %d", o.Rules, rules.Version)
	}
	if err := o.sizeImport(); err != nil {
		return nil, err
	}
	attack, err := findAttack(o.Attack)
	if err != nil {
		return nil, err
	}
	if o.Rules != 0 && o.Rules < attack.leastRules {
		return nil, fmt.Errorf("the attack %s needs version %d of the rules: leave out --rules", attack.name, attack.leastRules)
	}
	o.OldKind = o.OldKind || o.Rules != 0 && o.Rules < rules.MergeVersion
	if o.OldKind && attack.needsEscrow {
		return nil, fmt.Errorf("the %s attack stops at a step that the old kind of epoch lacks: leave out --old-kind and --rules", o.Attack)
	}
	dice := newRandom(o.Seed, streamShape, 0)
	w := &world{Options: o, attack: attack, shape: attack.shape(&dice)}
	w.words = newVocabulary(o.Seed)
	w.keyring = newKeyring(o.Seed, 2*(o.Changes+uint64(o.Holders)))
	if err := w.layOut(); err != nil {
		return nil, err
	}
	if err := w.found(); err != nil {
		return nil, err
	}
	w.schedule(uint64(len(w.founding)))
	w.entryMicros = w.end.batches * uint64(batchInterval.Microseconds()) / w.end.size
	w.spoilFrom, w.growUntil, w.mix = pickSpoiled(o), o.Changes*95/100, w.weighMoves()
	w.plot, err = newPlot(w, attack.script)
	return w, err
}

// schedule sets the clocks of a history whose founding has so many entries.
func (w *world) schedule(founded uint64) {
	w.start = newCadence(w.Seed, founded, w.Changes, w.shape.imported)
	w.end = w.start
	w.end.seek(w.Changes)
}

func (w *world) layOut() error {
	if w.Records > 0 {
		if w.shape.imported || w.shape.oneHolder {
			return fmt.Errorf("the %s history has holders and records of its own: leave out --records and --holders", w.Attack)
		}
		w.layout, w.words.even = newRegionalLayout(w.Seed, w.Holders, w.Records), true
		return nil
	}
	changes := int(w.Changes)
	holders := min(max(1000, changes/20_000), changes/50)
	records := changes * w.RecordFactor / 150
	if w.shape.imported {
		records = changes / 15
	}
	w.layout = newLayout(w.Seed, holders, records, w.shape)
	return nil
}

func (w *world) weighMoves() mix {
	if w.shape.imported {
		return mix{edits: 1, total: 1}
	}
	edits, upper := 90, 1
	if w.shape.resale {
		edits, upper = 72, 10
	}
	// Growth is enrolments, allocations and creates, so each comes off its share.
	changes := int(w.Changes)
	share := func(percent, growth int) int {
		if w.imports() {
			growth = 0
		}
		return max(changes*percent/100-growth, changes/1000)
	}
	m := mix{
		edits: share(edits, 0), churn: share(8, len(w.layout.places)),
		contacts: share(upper, w.layout.holders), trades: share(upper, len(w.layout.blocks)),
	}
	m.total = m.edits + m.churn + m.contacts + m.trades
	return m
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
		Witnesses: w.group("witness", w.WitnessCount(), found.DefaultQuorum(w.WitnessCount())),
		Mirrors:   w.group("mirror", Mirrors, Mirrors-1),
	}
	for i := range Trustees {
		config.Trustees = append(config.Trustees, trust.Trustee{Name: Name("trustee", i), Key: w.Key(Name("trustee", i)).Public()})
	}
	record := &trust.Record{Registry: "drill.example", Epoch: 1, Kind: trust.Founding, Head: checkpoint.EmptyTree(), Config: config}
	record.V2 = !w.OldKind
	record.Pool = entry.Setup{TransferThreshold: 1, ManageThreshold: 1}
	for i := range w.registrars {
		w.registrars[i] = w.fastKey(Name("registrar", i))
		record.Pool.Contacts = append(record.Pool.Contacts, entry.Contact{Key: w.registrars[i].Public, Roles: entry.AllRoles})
	}
	var imports [][]byte
	var err error
	if w.imports() {
		record.Import, imports, err = w.manifest()
		if err != nil {
			return err
		}
	}
	txn := state.Empty().Begin()
	rules.OpenEpoch(txn, record.Effect())
	// Imported data is stamped with its index, which depends on the signed record's length.
	record.StateRoot = trust.Hash{1}
	first := len(w.approve(record))
	for i, chunk := range imports {
		if fault := rules.Import(txn, uint64(first+i), chunk); fault != rules.None {
			return fmt.Errorf("the generator's import chunk %d is %s", i, fault)
		}
	}
	w.founded = txn.Commit()
	w.context = record.Context()
	record.StateRoot = w.founded.Root()
	w.founding = slices.Concat(w.approve(record), imports, [][]byte{entry.Seal(record.StateRoot)})
	w.chain, err = trust.NewChain(record)
	return err
}

// approve has a quorum of trustees sign the record afresh, and returns its entries.
func (w *world) approve(record *trust.Record) [][]byte {
	record.Signatures = nil
	for i := range w.trustees {
		w.trustees[i] = w.fastKey(Name("trustee", i))
		record.Sign(w.Key(Name("trustee", i)))
	}
	return entry.EpochParts(record.Marshal())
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
