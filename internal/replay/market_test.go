package replay_test

import (
	"fmt"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// The other random histories cut holdings to shreds, and so seldom transfer a whole one.
func TestTheFastReplayAgreesWithThePlainRulesWhenWholeHoldingsAreTraded(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newMarket(seed)
			m.run(400)
			m.nextChunk()
			m.calmly(func() {
				m.crowd()
				m.run(600)
			})
			for range 2 {
				m.nextChunk()
				m.run(200)
				m.recover()
				m.run(100)
				m.nextChunk()
				m.calmly(func() { m.run(400) })
			}
			m.nextChunk()
			job := m.job()
			job.Pending, job.Shards = m.ruling(), 1
			job.Pending.Stolen = nil // which would leave few routines
			compare(t, "in the end", job, replayPlainly(m.log, job))
		})
	}
}

// A market is a history in which a few lots change hands whole.
type market struct {
	*history
	lots []number.Range
}

func newMarket(seed uint64) *market {
	m := &market{history: newHistory(seed)}
	m.faultOdds, m.staleOdds, m.orderOdds, m.partOdds = 15, 8, never, never
	for len(m.imports) > 0 {
		m.importMore()
	}
	// The imported holding is sold just once, so that the state shows what its sale leaves.
	imported, key := entry.ImportedHolder("imported"), m.keys[len(m.keys)-1]
	m.flawlessly(func() {
		m.submit(&entry.BindKeys{Bindings: []entry.Binding{{Holder: imported, Key: key.Public}}}, m.trustees)
		m.submit(&entry.Transfer{From: imported, To: m.holders[2], Range: blocks[2]}, append(m.signersFor(m.holders[2], entry.RoleTransfer), key, m.registrar))
	})
	for len(m.lots) < 40 {
		lot := m.name().Range
		if !lot.Overlaps(blocks[2]) && !slices.ContainsFunc(m.lots, lot.Overlaps) && !slices.Contains(blocks[:], lot) {
			m.lots = append(m.lots, lot)
		}
	}
	return m
}

func (h *history) nextChunk() {
	h.log.size += replay.ChunkSize - h.log.size%replay.ChunkSize
	h.log.append(filler)
}

func (m *market) calmly(do func()) {
	m.calm = true
	do()
	m.calm = false
}

func (m *market) run(steps int) {
	for range steps {
		m.focus = entry.Name{Kind: entry.KindAssignment, Range: pick(m.dice, m.lots...)}
		pick(m.dice, m.sell, m.sell, m.sell, m.sell, m.upperChange, m.upperChange, m.recordChange, m.rarely)()
	}
}

func (m *market) rarely() { pick(m.dice, m.repeat, m.repeat, m.enrol)() }

// repeat logs a recent change again.
func (m *market) repeat() {
	if old := m.log.at(m.logged[len(m.logged)-1-m.IntN(20)]); old != nil {
		m.add(old)
	}
}

func (m *market) sell() {
	lot := m.focus.Range
	if m.oneIn(30) {
		lot = m.partOf(lot)
	}
	op := &entry.Transfer{From: m.holderAt(lot), To: pick(m.dice, m.holders...), Range: lot, KeepAssignments: m.oneIn(2)}
	if op.From == op.To || m.calm && op.From == entry.Pool && m.oneIn(2) {
		return
	}
	for range pick(m.dice, 0, 1, 1, 3) {
		op.Evidence = append(op.Evidence, m.hash())
	}
	if m.oneIn(10) {
		op.Expires = 1
	}
	m.transfer(op)
}

// crowd gives a new holder more contacts than is regular.
func (m *market) crowd() {
	key := m.keys[len(m.keys)-1]
	m.flawlessly(func() {
		c := m.draft(&entry.Enrol{Fields: m.handle(), Setup: *setupOf(key)})
		m.signAndLog(c, []*fastsign.Key{key})
		for n := range rules.MaxContacts + 1 {
			contact := entry.Contact{Key: sig.PublicKey{byte(n), byte(n >> 8)}, Details: m.hash()}
			m.submit(&entry.AddContact{Holder: c.ID(), Contact: contact}, []*fastsign.Key{key})
		}
	})
}
