package reading

import (
	"fmt"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/state"
)

// Originals returns the entry that the stamp of a notice's draft names, with its proof in the head's tree.
// It returns nil for any other stamp, or if the server lacks that entry.
type Originals func(entry.Stamp) (logged []byte, proof []checkpoint.Hash)

// datingStamp returns the stamp that dates a holding's transfer. The state lacks a draft's original, so the proof has that entry.
func (r *Reading) datingStamp(h *state.Holding) entry.Stamp {
	if h.Imported {
		return h.Stamp
	}
	return notice.OriginalStamp(h.Stamp, h.Holder, h.Range, r.originalOf)
}

func (r *Reading) originalOf(stamp entry.Stamp) (logged []byte) {
	var part []byte
	if r.saved != nil {
		part = r.saved.take(func(part []byte) bool { return r.openOriginal(stamp, part) != nil })
	} else if r.Originals != nil {
		part = packOriginal(r.Originals(stamp))
	}
	r.putPart(part)
	if logged = r.openOriginal(stamp, part); logged == nil && len(part) > 0 && r.err == nil {
		r.err = fmt.Errorf("entry %d, which dates a transfer, is not proven", stamp.Seq)
	}
	return logged
}

// openOriginal returns the entry in a part of a proof, or nil unless the part proves that it is the one which the stamp names.
func (r *Reading) openOriginal(stamp entry.Stamp, part []byte) []byte {
	in := codec.NewReader(part)
	logged := in.Bytes()
	var proof []checkpoint.Hash
	for size := len(checkpoint.Hash{}); in.Len() >= size; {
		proof = append(proof, checkpoint.Hash(in.Take(uint64(size))))
	}
	if in.Finish() != nil || r.tree.Includes(stamp.Seq, logged, proof) != nil {
		return nil
	}
	return logged
}

func packOriginal(logged []byte, proof []checkpoint.Hash) []byte {
	if logged == nil {
		return nil
	}
	part := codec.AppendBytes(nil, logged)
	for _, hash := range proof {
		part = append(part, hash[:]...)
	}
	return part
}
