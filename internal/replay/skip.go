package replay

import (
	"encoding/binary"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/spill"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// skips is the entries that one goroutine found not to apply cleanly, before
// they are judged. Each is its ID, its outcome and its action.
type skips struct {
	*spill.Tape
	b, change []byte
}

// add notes an entry. Its Op is nil if it is not a change.
func (s *skips) add(a *rules.Act, id entry.ID, out *rules.Outcome) {
	b := codec.AppendBool(append(append(s.b[:0], id[:]...), byte(out.Fault)), out.Effect)
	b = binary.AppendUvarint(b, uint64(len(out.Shortfalls)))
	for _, short := range out.Shortfalls {
		b = codec.AppendBool(append(append(b, short.Holder[:]...), byte(short.Role)), short.Absent)
		b = appendKeys(binary.AppendUvarint(binary.AppendUvarint(b, uint64(short.Have)), uint64(short.Need)), short.Others)
	}
	b = binary.AppendUvarint(b, uint64(len(out.Misses)))
	for _, miss := range out.Misses {
		b = append(miss.Range.Append(b), byte(miss.Fault))
	}
	if s.change = s.change[:0]; a.Op != nil {
		change := entry.Change{Context: a.Context, Stamp: a.Stamp, Op: a.Op}
		s.change = entry.AppendSignatures(change.AppendBody(s.change), nil)
	}
	s.b = appendAction(b, s.change, a.Signers)
	s.Add(a.Index, s.b)
}

// readSkip returns what add was given, with the action still encoded.
func readSkip(b []byte) (id entry.ID, out rules.Outcome, action []byte) {
	r := codec.NewReader(b)
	id, out.Fault, out.Effect = r.Hash(), rules.Fault(r.Byte()), r.Bool()
	for range r.Uint() {
		out.Shortfalls = append(out.Shortfalls, rules.Shortfall{
			Holder: r.Hash(), Role: entry.Roles(r.Byte()), Absent: r.Bool(), Have: int(r.Uint()), Need: int(r.Uint()), Others: readKeys(&r),
		})
	}
	for range r.Uint() {
		out.Misses = append(out.Misses, rules.Miss{Range: r.Range(), Fault: rules.Fault(r.Byte())})
	}
	return id, out, r.Rest()
}

// appendAction encodes an Action but for its index. change is empty if there is none.
func appendAction(b, change []byte, signers []sig.PublicKey) []byte {
	return appendKeys(codec.AppendBytes(b, change), signers)
}

func (a Action) append(b []byte) []byte {
	if a.Change == nil {
		return appendAction(b, nil, a.Signers)
	}
	return appendAction(b, a.Change.Bytes(), a.Signers)
}

func readAction(r *codec.Reader, index uint64) Action {
	a := Action{Index: index}
	if b := r.Bytes(); len(b) > 0 {
		var err error
		a.Change, err = entry.ParseChange(b)
		r.Fail(err)
	}
	a.Signers = readKeys(r)
	return a
}

// parseAction reads an action that this package encoded. It may alias b.
func parseAction(index uint64, b []byte) Action {
	r := codec.NewReader(b)
	return readAction(&r, index)
}

// codeOf is the operation of an encoded action, or 0 if it is not a change.
func codeOf(action []byte) entry.Code {
	r := codec.NewReader(action)
	return entry.CodeOf(r.Bytes())
}

func (a Action) op() entry.Op {
	if a.Change == nil {
		return nil
	}
	return a.Change.Op
}

func appendKeys(b []byte, keys []sig.PublicKey) []byte {
	b = binary.AppendUvarint(b, uint64(len(keys)))
	for i := range keys {
		b = append(b, keys[i][:]...)
	}
	return b
}

func readKeys(r *codec.Reader) (keys []sig.PublicKey) {
	for range r.Count(32) {
		keys = append(keys, r.Hash())
	}
	return keys
}
