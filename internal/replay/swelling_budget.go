package replay

import (
	"iter"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// To weigh or apply one small change can take every record of the swollen buckets, and an
// intruder can log millions. So the second pass has an effort in proportion to the log.
// It is counted, not timed, so that every machine lists the same changes. A unit is about a nanosecond.
const (
	effortPerEntry  = 256
	effortPerRecord = 1024
	effortPerPiece  = 64
	// effortPerName is for passing over a record. Any lookup may pass over them all.
	effortPerName = 16
	// effortPerRange is for holding one record against one range that a transfer moved.
	effortPerRange = 8
	bytesPerEffort = 8
)

// fixedEffort is what a second pass has however short the log.
var fixedEffort int64 = 1 << 31

// meteredRecords are the records of a focus. Once the effort is used up there seem to be none.
type meteredRecords struct {
	txn  *state.Txn
	left int64
	// names has each that a record has had.
	names map[entry.Name]bool
	// opened counts the records that the present change has read in full.
	opened int64
}

func newMeteredRecords(entries uint64) *meteredRecords {
	return &meteredRecords{txn: state.Empty().Begin(), names: map[entry.Name]bool{}, left: fixedEffort + effortPerEntry*int64(entries)}
}

func (m *meteredRecords) exhausted() bool { return m.left < 0 }

func (m *meteredRecords) chargeLookup() {
	m.left -= effortPerRecord + effortPerName*int64(len(m.names))
}

// one charges for reading a record and for writing it again.
func (m *meteredRecords) one(name entry.Name) rules.Record {
	if m.exhausted() {
		return nil
	}
	rec := m.txn.Record(name)
	m.opened++
	m.chargeLookup()
	m.left -= int64(len(rec)) / bytesPerEffort
	for range rec.Pieces(name) {
		m.left -= effortPerPiece
	}
	return rec
}

func (m *meteredRecords) overlapping(r number.Range) iter.Seq2[entry.Name, rules.Record] {
	return func(yield func(entry.Name, rules.Record) bool) {
		if m.exhausted() {
			return
		}
		m.chargeLookup()
		for name, rec := range m.txn.Records(r) {
			m.left -= effortPerRecord
			if !yield(name, rec) {
				return
			}
		}
	}
}

func (m *meteredRecords) expired(period uint64) []entry.Name {
	if m.exhausted() {
		return nil
	}
	return m.txn.Expired(period)
}

func (m *meteredRecords) put(name entry.Name, rec rules.Record) {
	if !m.exhausted() {
		m.txn.PutRecord(name, rec)
		m.names[name] = true
	}
}

// endChange charges for holding the records that a change read against the ranges that it moved.
func (m *meteredRecords) endChange(moved int) {
	m.left -= effortPerRange * m.opened * int64(moved)
	m.opened = 0
}
