package stage

import (
	"encoding/binary"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// These encodings are part of an audit's saved progress.

// These share the byte that was Expires alone up to release 0.5.0.
const (
	expiresFlag = 1 << iota
	swellsFlag
	// statedFlag says that a statement follows the rival. Only version 5 of the rules gives one.
	statedFlag
	recordOrderFlag
	// displacedFlag says that some fields come last.
	displacedFlag
	falseClaimFlag
	// besidesFlag says that a second kind follows any statement.
	besidesFlag
	endsUnseenListFlag
)

// These share the byte that was Stolen alone up to release 0.12.0.
const (
	stolenFlag = 1 << iota
	lacksKeysFlag
)

// Append appends the reasons.
func (why *Reasons) Append(b []byte) []byte {
	b = append(b, byte(why.Irregular), byte(why.Forged))
	var review byte
	if why.Stolen {
		review |= stolenFlag
	}
	if why.LacksKeys {
		review |= lacksKeysFlag
	}
	b = append(codec.AppendBool(b, why.Voided), review)
	var flags byte
	if why.Expires {
		flags |= expiresFlag
	}
	if why.Swells {
		flags |= swellsFlag
	}
	if why.RecordOrder {
		flags |= recordOrderFlag
	}
	if why.FalseClaim {
		flags |= falseClaimFlag
	}
	if why.EndsUnseenList {
		flags |= endsUnseenListFlag
	}
	flagsAt := len(b)
	b = append(append(b, flags), why.Rival[:]...)
	if why.Stated != (rules.Statement{}) {
		b[flagsAt] |= statedFlag
		b = codec.AppendBool(append(b, byte(why.Stated.Changed), byte(why.Stated.Claimed)), why.Stated.Legacy)
	}
	if why.Besides != rules.Regular {
		b[flagsAt] |= besidesFlag
		b = append(b, byte(why.Besides))
	}
	if why.Displaced != "" {
		b[flagsAt] |= displacedFlag
		b = codec.AppendBytes(b, []byte(why.Displaced))
	}
	return b
}

// ReadReasons reads what Append appended.
func ReadReasons(r *codec.Reader) Reasons {
	why := Reasons{Irregular: rules.Irregularity(r.Byte()), Forged: rules.Fault(r.Byte()), Voided: r.Bool()}
	review, flags := r.Byte(), r.Byte()
	why.Stolen, why.LacksKeys = review&stolenFlag != 0, review&lacksKeysFlag != 0
	why.Expires, why.Swells, why.Rival = flags&expiresFlag != 0, flags&swellsFlag != 0, r.Hash()
	why.FalseClaim, why.EndsUnseenList = flags&falseClaimFlag != 0, flags&endsUnseenListFlag != 0
	if flags&statedFlag != 0 {
		why.Stated = rules.Statement{Changed: fields.Facts(r.Byte()), Claimed: fields.Facts(r.Byte()), Legacy: r.Bool()}
	}
	if flags&besidesFlag != 0 {
		why.Besides = rules.Irregularity(r.Byte())
	}
	why.RecordOrder = flags&recordOrderFlag != 0
	if flags&displacedFlag != 0 {
		why.Displaced = string(r.Bytes())
	}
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
