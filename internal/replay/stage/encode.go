package stage

import (
	"encoding/binary"

	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// These encodings are part of an audit's saved progress.

// These share the byte that was Expires alone up to release 0.5.0.
const (
	expiresFlag = 1 << iota
	swellsFlag
)

// Append appends the reasons.
func (why *Reasons) Append(b []byte) []byte {
	b = append(b, byte(why.Irregular), byte(why.Forged))
	b = codec.AppendBool(codec.AppendBool(b, why.Voided), why.Stolen)
	var flags byte
	if why.Expires {
		flags |= expiresFlag
	}
	if why.Swells {
		flags |= swellsFlag
	}
	return append(append(b, flags), why.Rival[:]...)
}

// ReadReasons reads what Append appended.
func ReadReasons(r *codec.Reader) Reasons {
	why := Reasons{Irregular: rules.Irregularity(r.Byte()), Forged: rules.Fault(r.Byte()), Voided: r.Bool(), Stolen: r.Bool()}
	flags := r.Byte()
	why.Expires, why.Swells, why.Rival = flags&expiresFlag != 0, flags&swellsFlag != 0, r.Hash()
	return why
}

// AppendKeys appends a list of keys.
func AppendKeys(b []byte, keys []sig.PublicKey) []byte {
	b = binary.AppendUvarint(b, uint64(len(keys)))
	for i := range keys {
		b = append(b, keys[i][:]...)
	}
	return b
}

// ReadKeys reads what AppendKeys appended.
func ReadKeys(r *codec.Reader) (keys []sig.PublicKey) {
	for range r.Count(len(sig.PublicKey{})) {
		keys = append(keys, r.Hash())
	}
	return keys
}
