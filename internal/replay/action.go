package replay

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/sig"
)

// appendAction encodes an Action but for its index. change is empty if there is none.
func appendAction(b, change []byte, signers []sig.PublicKey) []byte {
	return stage.AppendKeys(codec.AppendBytes(b, change), signers)
}

// Action is a change as a report shows it.
type Action = stage.Action

func appendWhole(b []byte, a Action) []byte {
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
	a.Signers = stage.ReadKeys(r)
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

// opOf is the operation of an encoded action, or nil. It may alias the action.
func opOf(action []byte) entry.Op {
	a := parseAction(0, action)
	if a.Change == nil {
		return nil
	}
	return a.Change.Op
}
