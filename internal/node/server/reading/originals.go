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
	if r.Version < CandidVersion || r.isRewording || h.Imported {
		return h.Stamp
	}
	return notice.OriginalStamp(h.Stamp, h.Holder, h.Range, r.originalOf)
}

func (r *Reading) originalOf(stamp entry.Stamp) []byte {
	var part []byte
	if r.state == nil {
		part = r.takePart()
	} else if r.Originals != nil {
		part = packOriginal(r.Originals(stamp))
	}
	if r.putPart(part); len(part) == 0 {
		return nil
	}
	in := codec.NewReader(part)
	logged := in.Bytes()
	var proof []checkpoint.Hash
	for size := len(checkpoint.Hash{}); in.Len() >= size; {
		proof = append(proof, checkpoint.Hash(in.Take(uint64(size))))
	}
	if err := r.tree.Includes(stamp.Seq, logged, proof); (err != nil || in.Finish() != nil) && r.err == nil {
		r.err = fmt.Errorf("entry %d, which dates a transfer, is not proven", stamp.Seq)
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
