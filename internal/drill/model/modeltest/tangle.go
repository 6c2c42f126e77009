package modeltest

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A History is a log, in which entries that are left out are seals, and its epochs.
type History struct {
	Size    uint64
	Entries map[uint64][]byte
	Epochs  []rules.Epoch
}

func (h *History) log(b []byte) {
	h.Entries[h.Size] = b
	h.Size++
}

var (
	private                 = map[model.Key]ed25519.PrivateKey{}
	memberKeys, trusteeKeys = named("member", 7), named("trustee", 5)
	// The spare keys are for the pool after a real recovery.
	spareKeys = named("spare", 8)
	everyKey  = slices.Concat(memberKeys, trusteeKeys, spareKeys)
)

func nth(role string, i int) string { return fmt.Sprint(role, "-", i) }

func named(role string, n int) (keys []model.Key) {
	for i := range n {
		k := trusttest.Key(nth(role, i))
		seed := k.Seed()
		private[model.Key(k.Public())] = ed25519.NewKeyFromSeed(seed[:])
		keys = append(keys, model.Key(k.Public()))
	}
	return keys
}

func sign(body []byte, keys []model.Key) (signatures []entry.Signature) {
	id := model.Digest("cadastre/change/v1", body)
	for _, k := range keys {
		signatures = append(signatures, entry.Signature{Key: sig.PublicKey(k), Value: sig.Signature(ed25519.Sign(private[k], id[:]))})
	}
	return signatures
}

type dice struct{ *rand.Rand }

func (d dice) percent(p int) bool      { return d.IntN(100) < p }
func pick[T any](d dice, list []T) T   { return list[d.IntN(len(list))] }
func oneOf[T any](d dice, list ...T) T { return pick(d, list) }

// A tangle makes a history in which everything collides. It follows a believed
// state, where forgeries took effect, so that later changes hang on them.
type tangle struct {
	History
	dice
	believed *model.State
	forgery  int // percent
	seq      uint64
	versions dice // apart, so that versions and stretches do not change a seed's entries
	merges   dice // apart too
	// In a contested history, half the changes are orders, on few keys, and
	// many are held back, repeated or overtaken.
	contested bool
	disputed  model.Seat // the contact that most changes are about, for a while
	// In a history with sets, half the changes are to the AS sets in a few records.
	sets       bool
	setRecords []model.Range
	// In a history with set changes, this is the version of the founding. In any other it is 0.
	setsFoundedIn uint64
	lateChunks    [][]byte // of the import, logged long after the others
	// The same for a history with put-contacts.
	rangesFoundedIn uint64

	holders  []model.Hash
	names    []model.Name
	contexts []model.Hash
	logged   []uint64 // the changes' indexes
	hidden   [][]byte // signed and not yet logged
	chunks   [][]byte // of the import, not yet logged
}

func newTangle(seed uint64) *tangle {
	g := &tangle{History: History{Entries: map[uint64][]byte{}}, dice: dice{rand.New(rand.NewPCG(seed, 1))}, holders: []model.Hash{model.Pool}}
	g.forgery, g.versions = oneOf(g.dice, 2, 6, 15), dice{rand.New(rand.NewPCG(seed, 7))}
	g.contested, g.merges = seed%3 == 2, dice{rand.New(rand.NewPCG(seed, 11))}
	// Single numbers at each end and around the middle of a space, and the vast gaps between.
	var singles []model.Range
	for _, family := range oneOf(g.dice, []byte{1}, []byte{4}, []byte{6}, []byte{1, 4, 6}) {
		var half model.Number
		half[16-oneOf(g.dice, model.Widths[family], model.Widths[family]/2)] = oneOf[byte](g.dice, 0x80, 1)
		for i := range int64(1 + g.IntN(4)) {
			for _, n := range []model.Number{model.Number{}.Plus(i), half.Plus(i - 1), model.Everything(family).Last.Plus(-i)} {
				singles = append(singles, model.Range{Family: family, First: n, Last: n})
			}
		}
	}
	g.believed = model.NewState(model.Cut(singles))
	g.makeImport()
	return g
}

// Tangled returns a whole history under versions 1 to 5. A long one has stretches of seals.
func Tangled(seed uint64, long bool) *History { return newTangle(seed).history(long) }

func (g *tangle) history(long bool) *History {
	g.open(g.epoch(true))
	for recoveries := g.IntN(4); ; recoveries-- {
		for range 2 {
			g.grow(20+g.IntN(120), long)
			if g.percent(g.either(10, 40)) {
				g.open(g.epoch(false))
			}
		}
		if recoveries == 0 {
			return &g.History
		}
		for again := true; again; again = g.percent(10) {
			g.open(g.epoch(true))
		}
		if recoveries == 1 && g.percent(30) {
			return &g.History
		}
	}
}

// either returns the value for an ordinary history, or that for a contested one.
func (g *tangle) either(ordinary, contested int) int {
	if g.contested {
		return contested
	}
	return ordinary
}

// version returns a new epoch's version of the rules. It may fall, but not from 7.
func (g *tangle) version() uint64 {
	if g.rangesFoundedIn > 0 && len(g.Epochs) == 0 {
		return g.rangesFoundedIn
	}
	if g.rangesFoundedIn > 0 {
		return oneOf(g.versions, uint64(g.believed.Version), 8, 8, 8)
	}
	if g.setsFoundedIn > 0 && len(g.Epochs) == 0 {
		return g.setsFoundedIn
	}
	if g.setsFoundedIn > 0 {
		return oneOf(g.versions, uint64(g.believed.Version), 7, 7, 7)
	}
	if g.sets {
		return oneOf[uint64](g.versions, 5, 6, 6)
	}
	if g.contested && len(g.Epochs) > 0 && g.versions.percent(75) {
		return oneOf[uint64](g.versions, model.Ranked, 4, 5)
	}
	return 1 + g.versions.Uint64N(5)
}

func (g *tangle) setup() entry.Setup {
	s := entry.Setup{TransferThreshold: oneOf[uint8](g.dice, 1, 1, 2), ManageThreshold: oneOf[uint8](g.dice, 1, 1, 2)}
	for _, i := range g.Perm(len(memberKeys))[:2+g.IntN(2)] {
		s.Contacts = append(s.Contacts, g.contact(memberKeys[i]))
	}
	return s
}

func (g *tangle) firstChunk() entry.Hash {
	if len(g.chunks) == 0 {
		return entry.Hash{}
	}
	return entry.Hash(model.Digest("cadastre/import/v1", g.chunks[0]))
}

// epoch drafts the founding or a recovery, or else upkeep.
func (g *tangle) epoch(pool bool) rules.Epoch {
	e := rules.Epoch{Index: g.Size, Context: entry.Hash(g.believed.Context), Trustees: entry.Trustees{Threshold: 2 + g.IntN(2)}}
	e.Version = g.version()
	for _, i := range g.Perm(len(trusteeKeys))[:4] {
		e.Trustees.Keys = append(e.Trustees.Keys, sig.PublicKey(trusteeKeys[i]))
	}
	if pool {
		e.Context, e.Pool = entry.Hash{1, byte(len(g.Epochs))}, new(g.setup())
	}
	if len(g.Epochs) == 0 {
		e.Import = g.firstChunk()
	} else if pool {
		e.Ruling = g.ruling()
	}
	return e
}

func (g *tangle) ruling() (r rules.Ruling) {
	for range g.IntN(3) {
		t := rules.Theft{Key: sig.PublicKey(pick(g.dice, slices.Concat(memberKeys, memberKeys, trusteeKeys[3:]))), From: oneOf(g.dice, g.Size, pick(g.dice, g.logged), pick(g.dice, g.logged))}
		for _, index := range g.logged {
			if index >= t.From && g.percent(30) {
				t.Except = append(t.Except, index)
			}
		}
		r.Stolen = append(r.Stolen, t)
	}
	for range g.IntN(5) {
		index := pick(g.dice, g.logged)
		r.Void = append(r.Void, rules.Void{Index: index, ID: entry.ID(model.ParseChange(g.Entries[index]).ID)})
	}
	if g.versions.percent(40) {
		r.VoidIrregular = g.stretch()
	}
	return r
}

// stretch returns part of the log, mostly up to its end, with some exceptions.
func (g *tangle) stretch() *rules.Stretch {
	d := g.versions
	s := &rules.Stretch{First: pick(d, g.logged)}
	s.End = oneOf(d, g.Size, g.Size, s.First+1+d.Uint64N(g.Size-s.First))
	for _, index := range g.logged {
		if s.First <= index && index < s.End && d.percent(25) {
			s.Except = append(s.Except, index)
		}
	}
	return s
}

func (g *tangle) open(e rules.Epoch) {
	g.Epochs, g.contexts = append(g.Epochs, e), append(g.contexts, model.Hash(e.Context))
	g.believed.Open(epochOf(e))
}

func (g *tangle) makeImport() {
	var next model.Hash
	for i := g.IntN(4); i > 0; i-- {
		b := append([]byte{4}, next[:]...)
		text := func() []byte { f := g.fields(0); return append([]byte{byte(len(f))}, f...) }
		for range g.IntN(12) {
			holder := model.Digest("cadastre/imported-holder/v1", []byte{byte(g.IntN(2))})
			if !slices.Contains(g.holders, holder) {
				g.holders = append(g.holders, holder)
			}
			holder = pick(g.dice, g.holders)
			b = append(b, oneOf(g.dice,
				slices.Concat([]byte{1}, holder[:], text()),
				theirRange(g.span()).Append(append([]byte{2}, holder[:]...)),
				append(theirName(model.Name{Assignment: g.percent(50), Range: g.span()}).Append([]byte{3}), text()...))...)
		}
		g.chunks, next = append([][]byte{b}, g.chunks...), model.Digest("cadastre/import/v1", b)
	}
}

// grow adds about n entries of every sort.
func (g *tangle) grow(n int, long bool) {
	for range n {
		switch roll := g.IntN(100); {
		case len(g.chunks) > 0 && g.percent(70):
			b := oneOf(g.dice, g.chunks[0], g.chunks[0], pick(g.dice, g.chunks))
			if g.believed.Load(g.Size, model.ParseChunk(b)) {
				g.chunks = g.chunks[1:]
			}
			g.log(b)
		case g.contested && len(g.hidden) > 0 && g.percent(20):
			g.submit(pick(g.dice, g.hidden), false)
		case roll < 5 && len(g.logged) > 0:
			g.submit(g.Entries[pick(g.dice, g.logged)], g.percent(30))
		case roll < 9 && len(g.hidden) > 0:
			g.submit(pick(g.dice, g.hidden), false)
		case roll < 11:
			g.log(g.junk())
		case roll < 13 && long:
			g.skip()
		default:
			g.change()
		}
	}
}

// skip moves to just before a chunk's end, a window's end, or a tombstone's.
func (g *tangle) skip() {
	to := (g.Size>>16+oneOf[uint64](g.dice, 1, 1, 1, 2))<<16 - g.Uint64N(4)
	if g.Size < 1<<22 && g.percent(40) {
		to = oneOf[uint64](g.dice, 1<<22+g.Size, 64<<16, 65<<16, 66<<16) - g.Uint64N(8)
	}
	g.Size = max(g.Size, to)
}

func (g *tangle) junk() []byte {
	noise := make([]byte, oneOf(g.dice, 0, 1, 2, 31, 32, 33, 100))
	for i := range noise {
		noise[i] = byte(g.IntN(3))
	}
	return oneOf(g.dice, noise, append([]byte{byte(g.IntN(6))}, noise...), append([]byte{byte(2 + g.IntN(3))}, noise...))
}

// submit logs b, and applies it to the believed state unless the intruder hides it.
func (g *tangle) submit(b []byte, forged bool) {
	if c := model.ParseChange(b); c != nil {
		a := model.Act{Change: c, At: g.Size, Keys: everyKey}
		if !forged {
			a.Keys = slices.DeleteFunc(slices.Clone(everyKey), func(k model.Key) bool { return !bytes.Contains(b[len(b)-97*len(c.Signatures):], k[:]) })
		}
		if g.percent(97) {
			g.believed.Apply(a)
		}
		if c.Op == model.Enrol && len(g.holders) < 7 {
			g.holders = append(g.holders, c.ID)
		}
		g.logged = append(g.logged, g.Size)
	}
	g.log(b)
}

// Punch makes holes of some entries.
func (h *History) Punch(r *rand.Rand) {
	d := dice{r}
	indexes := slices.Sorted(maps.Keys(h.Entries))
	for range d.IntN(3) {
		first := pick(d, indexes)
		for i := first; i < min(h.Size, first+1+d.Uint64N(8)); i++ {
			h.Entries[i] = nil
		}
	}
}
