package wire

import (
	"encoding/binary"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
)

// AppendSkips appends a shard's skips, as far as a judge reads them. A flood makes
// millions, for which package gob would take longer than the judge.
func AppendSkips(b []byte, skips []stage.Skip) []byte {
	var body []byte
	for i := range skips {
		s, a := &skips[i], skips[i].Act
		if b = codec.AppendBytes(b, s.Notes); s.Notes != nil {
			b = binary.AppendUvarint(b, a.Index)
			continue
		}
		body = entry.AppendSignatures((&entry.Change{Context: a.Context, Stamp: a.Stamp, Op: a.Op}).AppendBody(body[:0]), nil)
		b = codec.AppendBytes(append(binary.AppendUvarint(b, a.Index), a.ID[:]...), body)
		b = appendOutcome(stage.AppendKeys(b, a.Signers), &s.Outcome)
		b = codec.AppendBool(b, s.Unruled != nil)
		if s.Unruled != nil {
			b = appendOutcome(b, s.Unruled)
		}
		b = codec.AppendBool(codec.AppendBool(b, s.Repair), s.Remark != nil)
		if s.Remark != nil {
			b = s.Remark.Append(b)
		}
	}
	return b
}

// ReadSkips appends those in b, which they alias.
func ReadSkips(skips []stage.Skip, b []byte) ([]stage.Skip, error) {
	r := codec.NewReader(b)
	for r.Len() > 0 {
		if notes := r.Bytes(); len(notes) > 0 {
			skips = stage.AppendNotes(skips, r.Uint(), notes)
			continue
		}
		index, id := r.Uint(), r.Hash()
		change, err := entry.ParseChange(r.Bytes())
		if err != nil {
			return nil, err
		}
		a := &rules.Act{Index: index, ID: id, Context: change.Context, Stamp: change.Stamp, Op: change.Op, Signers: stage.ReadKeys(&r)}
		s := stage.Skip{Act: a, Outcome: readOutcome(&r)}
		if r.Bool() {
			s.Unruled = new(readOutcome(&r))
		}
		s.Repair = r.Bool()
		if r.Bool() {
			s.Remark = new(stage.ReadReasons(&r))
		}
		skips = append(skips, s)
	}
	return skips, r.Finish()
}

func appendOutcome(b []byte, o *rules.Outcome) []byte {
	b = append(codec.AppendBool(codec.AppendBool(b, o.Effect), o.Order), byte(o.Fault))
	b = binary.AppendUvarint(b, uint64(len(o.Shortfalls)))
	for _, s := range o.Shortfalls {
		b = codec.AppendBool(append(append(b, s.Holder[:]...), byte(s.Role)), s.Absent)
		b = stage.AppendKeys(binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.Have)), uint64(s.Need)), s.Others)
	}
	b = binary.AppendUvarint(b, uint64(len(o.Misses)))
	for _, m := range o.Misses {
		b = append(m.Range.Append(b), byte(m.Fault))
	}
	b = binary.AppendUvarint(b, uint64(len(o.Moved)))
	for _, moved := range o.Moved {
		b = moved.Append(b)
	}
	b = binary.AppendUvarint(b, uint64(len(o.LackedPages)))
	for _, hash := range o.LackedPages {
		b = append(b, hash[:]...)
	}
	return b
}

func readOutcome(r *codec.Reader) rules.Outcome {
	o := rules.Outcome{Effect: r.Bool(), Order: r.Bool(), Fault: rules.Fault(r.Byte())}
	for range r.Count(1) {
		o.Shortfalls = append(o.Shortfalls, rules.Shortfall{
			Holder: r.Hash(), Role: entry.Roles(r.Byte()), Absent: r.Bool(), Have: int(r.Uint()), Need: int(r.Uint()), Others: stage.ReadKeys(r),
		})
	}
	for range r.Count(1) {
		o.Misses = append(o.Misses, rules.Miss{Range: r.Range(), Fault: rules.Fault(r.Byte())})
	}
	for range r.Count(1) {
		o.Moved = append(o.Moved, r.Range())
	}
	for range r.Count(len(entry.Hash{})) {
		o.LackedPages = append(o.LackedPages, r.Hash())
	}
	return o
}

// AppendRecord appends one of a shard's records.
func AppendRecord(b []byte, name entry.Name, value rules.Record) []byte {
	return codec.AppendBytes(name.Range.Append(append(b, 1+byte(name.Kind))), value)
}

// AppendOrder appends the stamp of the latest order on one of a shard's records.
func AppendOrder(b []byte, subject rules.Subject, stamp entry.Stamp) []byte {
	return stamp.Append(append(append(b, 0), subject[:]...))
}

// setRow is in the place of a record's kind, plus one.
const setRow = 255

// AppendSetRow appends a row of the AS sets.
func AppendSetRow(b, key, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(append(b, setRow), key), value)
}

// Records takes copies of a shard's records, orders and AS sets.
type Records interface {
	PutSetRow(key, value []byte)
	PutRecord(entry.Name, rules.Record)
	PutOrdered(rules.Subject, entry.Stamp)
}

// ReadRecords puts all that is in b.
func ReadRecords(b []byte, into Records) error {
	r := codec.NewReader(b)
	for r.Len() > 0 {
		switch tag := r.Byte(); tag {
		case 0:
			into.PutOrdered(r.Hash(), entry.Stamp{Seen: r.Uint(), Seq: r.Uint()})
		case setRow:
			into.PutSetRow(r.Bytes(), r.Bytes())
		default:
			into.PutRecord(entry.Name{Kind: entry.Kind(tag - 1), Range: r.Range()}, r.Bytes())
		}
	}
	return r.Finish()
}
