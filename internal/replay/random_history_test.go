package replay_test

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// A history is a random log in the making, with its epochs.
type history struct {
	// sealOdds, unless 0, has one in so many entries followed by a seal.
	sealOdds int
	dice
	temper
	log    *randomLog
	epochs []rules.Epoch
	// earlier is the quarantine of the latest recovery. holed says that entries were lost after one.
	earlier verdict.List
	holed   bool
	// firstLost is lowered to the index of each entry that is lost.
	firstLost uint64
	// beforeRecovery, if set, is given the replay that each recovery certifies.
	beforeRecovery func(replay.Job)

	signer    *fastsign.Signer
	spoilNext bool
	keys      []*fastsign.Key
	trustees  []*fastsign.Key
	registrar *fastsign.Key
	holders   []entry.HolderID
	names     []entry.Name
	focus     entry.Name
	stamps    map[entry.Name][]entry.Stamp
	// lastSeen, unless 0, is as much of the log as any signer has seen.
	lastSeen uint64
	// logged has the index of each change, and txn the state that they lead to.
	logged []uint64
	txn    *state.Txn
	// imports are the chunks of the import that are still to be logged.
	imports [][]byte
}

// A temper says how seldom each odd thing happens. Every history has its own: one in
// which everything is common never lets a record get busy.
type temper struct {
	stay, upperOdds, tradeOdds, faultOdds, partOdds, staleOdds, orderOdds int
	// fieldNames is how many are in use, and bigNames how many records get long values.
	fieldNames, bigNames int
	// edgeOdds is that of a stamp at the edge of its window.
	edgeOdds int
	// calm leaves out all that makes the replay apply a chunk's holders and holdings on one core.
	// ordersToo lets the trustees sign all the same.
	calm, ordersToo bool
}

const newestVersion = rules.Version

const never = 1 << 30

// flawlessly makes some changes with nothing odd about them.
func (h *history) flawlessly(do func()) {
	usual := h.temper
	h.faultOdds, h.staleOdds, h.partOdds, h.orderOdds, h.edgeOdds = never/2, never, never, never, never
	do()
	h.temper = usual
}

// everTrustees is how many of the first keys can be trustees.
const everTrustees = 5

func newHistory(seed uint64) *history {
	h := unfounded(seed)
	h.found(0)
	return h
}

func unfounded(seed uint64) *history {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	h := &history{
		dice: d, log: &randomLog{spoiled: map[sig.Signature]bool{}}, txn: state.Empty().Begin(),
		signer: fastsign.New([32]byte{byte(seed)}), stamps: map[entry.Name][]entry.Stamp{}, holders: []entry.HolderID{entry.Pool},
		temper: temper{
			stay: pick(d, 1, 4, 12), upperOdds: pick(d, 12, 60), tradeOdds: pick(d, 15, 60, 300), faultOdds: pick(d, 25, 120),
			partOdds: pick(d, 20, 200), staleOdds: pick(d, 4, 30), orderOdds: pick(d, 20, 200), fieldNames: pick(d, 3, 8, len(fieldNames)), bigNames: pick(d, 0, 4),
			edgeOdds: 200,
		},
	}
	for range 24 {
		h.keys = append(h.keys, new(h.signer.FreshKey()))
	}
	// Trustees and registrars can be contacts too.
	h.trustees, h.registrar = h.keys[:3], h.keys[everTrustees]
	for range pick(d, 30, 400, 5000) {
		h.names = append(h.names, d.name())
	}
	h.focus = h.names[0]
	return h
}

// found opens the log, imports some records and hands out the blocks. A version of 0 is left to chance.
func (h *history) found(version uint64, more ...entry.Imported) {
	imported := entry.ImportedHolder("imported")
	items := []entry.Imported{
		{What: entry.ImportHolder, Holder: imported, Fields: h.handle()},
		{What: entry.ImportHolding, Holder: imported, Name: entry.Name{Range: blocks[2]}},
	}
	for range pick(h.dice, 0, 50, 2500) {
		items = append(items, entry.Imported{What: entry.ImportRecord, Name: pick(h.dice, h.name(), pick(h.dice, h.names...)), Fields: h.fields(h.fieldNames, false)})
	}
	var manifest entry.Manifest
	for _, item := range slices.Insert(items, 2, more...) {
		if err := manifest.Add(item); err != nil {
			panic(err)
		}
	}
	e := rules.Epoch{Version: cmp.Or(version, pick[uint64](h.dice, 2, 4, rules.SetsVersion-1, newestVersion)), Context: entry.Hash{1}, Pool: setupOf(h.registrar)}
	e.Import, h.imports = manifest.Finish()
	h.open(e)
	h.importMore()
	h.holders = append(h.holders, imported)

	h.flawlessly(func() {
		for range 6 {
			h.enrol()
		}
		for _, block := range blocks {
			h.submit(&entry.AddNumbers{Range: block}, []*fastsign.Key{h.registrar})
			h.transfer(&entry.Transfer{From: entry.Pool, To: pick(h.dice, h.holders...), Range: block})
		}
	})
}

// importMore logs the next chunk of the import, which a corrupt leader can put off.
func (h *history) importMore() {
	if len(h.imports) > 0 && !h.calm {
		h.add(h.imports[0])
		h.imports = h.imports[1:]
	}
}

func (h *history) open(e rules.Epoch) {
	e.Index, e.Trustees.Threshold = h.log.size, pick(h.dice, 1, 2, 2)
	for _, key := range h.trustees {
		e.Trustees.Keys = append(e.Trustees.Keys, key.Public)
	}
	h.epochs = append(h.epochs, e)
	rules.OpenEpoch(h.txn, e)
	if len(h.epochs) > 1 && h.oneIn(2) { // a replay does not count on the record being logged first
		h.flawlessly(pick(h.dice, h.recordChange, h.upperChange))
	}
	h.log.append(entry.EpochParts([]byte("record"))[0])
}

// run logs traffic until the log has that size, or a few entries more.
func (h *history) run(size uint64) {
	for h.log.size < size {
		if h.oneIn(200) {
			h.importMore()
		}
		h.step()
	}
}

// episode passes over some chunks, and logs traffic on both sides of the next edge
// between two. An epoch may begin at that edge, or near it.
func (h *history) episode(chunks, changes int) {
	edge := ((h.log.size+uint64(changes))/replay.ChunkSize + 1 + uint64(chunks)) * replay.ChunkSize
	before := uint64(h.IntN(changes))
	h.log.size = edge - before
	h.log.append(filler)
	if h.oneIn(2) {
		at := pick(h.dice, edge-1, edge, edge, edge+1, edge-before/2)
		h.run(at - 4)
		h.log.size = max(h.log.size, at)
		pick(h.dice, h.upkeep, h.recover, h.recover)()
	}
	h.run(edge - before + uint64(changes))
}

// calmChunks logs so many calm chunks, with much trade and many changes to holders.
func (h *history) calmChunks(chunks, changes int) {
	withdrawn := h.withdrawByOrder()
	usual := h.temper
	h.calm, h.upperOdds, h.tradeOdds = true, pick(h.dice, 2, 6), pick(h.dice, 3, 8)
	for n := range chunks {
		h.log.size += replay.ChunkSize - h.log.size%replay.ChunkSize
		h.ordersToo = n > 0 && h.oneIn(2)
		h.signAndLog(withdrawn, h.partiesTo(withdrawn.Op.(*entry.Transfer)))
		h.run(h.log.size + uint64(changes))
	}
	h.log.size += replay.ChunkSize - h.log.size%replay.ChunkSize
	h.log.append(filler)
	h.temper = usual
}

func (h *history) upkeep() {
	first := h.IntN(everTrustees - 2)
	h.trustees = h.keys[first : first+3]
	h.open(rules.Epoch{Version: newestVersion, Context: h.epochs[len(h.epochs)-1].Context})
}

// recover may lose entries, makes a ruling, and opens the epoch of a recovery.
func (h *history) recover() {
	h.log.set(h.log.size, filler) // the head may end in a chunk that has nothing yet
	if h.oneIn(3) {
		h.loseEntries()
	}
	job := h.job()
	job.Pending = h.ruling()
	if h.beforeRecovery != nil {
		h.beforeRecovery(job)
	}
	h.earlier = append(verdict.List{}, replayPlainly(h.log, job).verdicts...)
	h.registrar = pick(h.dice, h.keys...)
	h.open(rules.Epoch{Version: newestVersion, Context: entry.Hash{byte(len(h.epochs) + 1)}, Pool: setupOf(h.registrar), Ruling: job.Pending})
}

// loseEntries makes holes of a run of recent changes.
func (h *history) loseEntries() {
	h.holed = h.holed || h.earlier != nil
	lost := h.logged[len(h.logged)-1-h.IntN(len(h.logged)*3/4):]
	for _, index := range lost[:min(len(lost), 1+h.IntN(20))] {
		h.log.set(index, nil)
		h.firstLost = min(h.firstLost, index)
	}
}

func (h *history) ruling() (r rules.Ruling) {
	some := func() uint64 { return h.logged[len(h.logged)-1-h.IntN(len(h.logged)*3/4)] }
	for range h.IntN(3) {
		theft := rules.Theft{Key: pick(h.dice, h.keys...).Public, From: some()}
		for _, index := range h.logged {
			if index >= theft.From && h.oneIn(5) {
				theft.Except = append(theft.Except, index)
			}
		}
		if !slices.ContainsFunc(r.Stolen, func(t rules.Theft) bool { return t.Key == theft.Key }) {
			r.Stolen = append(r.Stolen, theft)
		}
	}
	for range pick(h.dice, 0, 10) {
		index := some()
		if c, err := entry.ParseChange(h.log.at(index)); err == nil {
			r.Void = append(r.Void, rules.Void{Index: index, ID: c.ID()})
		}
	}
	if h.oneIn(2) {
		r.VoidIrregular = &rules.Stretch{First: some(), End: h.log.size}
	}
	return r
}

// job replays all of the history so far.
func (h *history) job() replay.Job {
	return replay.Job{Log: replay.Log{Size: h.log.size, Epochs: slices.Clone(h.epochs), NewReader: h.log.newReader}, Earlier: h.earlier}
}
