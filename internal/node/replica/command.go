package replica

import (
	"encoding/binary"
	"fmt"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/store/archive/document"
)

// A Raft command starts with its kind, which is also its version.
const (
	commandRound    = 1 // a round follows
	commandCosigned = 2 // a fully cosigned note follows
	commandHolds    = 3 // a holds.Copy follows
)

// A round takes the log from one seal to the next.
type round struct {
	from, to checkpoint.Tree
	// record is the upkeep record that the entries log, if they do.
	record    []byte
	entries   [][]byte
	documents []document.Document
}

func (r *round) command() []byte {
	b := []byte{commandRound}
	for _, tree := range []checkpoint.Tree{r.from, r.to} {
		b = append(binary.AppendUvarint(b, tree.Size), tree.Root[:]...)
	}
	b = appendList(codec.AppendBytes(b, r.record), r.entries)
	b = binary.AppendUvarint(b, uint64(len(r.documents)))
	for _, d := range r.documents {
		b = codec.AppendBytes(append(binary.AppendUvarint(b, d.Index), d.Hash[:]...), d.Data)
	}
	return b
}

func parseRound(body []byte) (*round, error) {
	in := codec.NewReader(body)
	r := &round{
		from:   checkpoint.Tree{Size: in.Uint(), Root: in.Hash()},
		to:     checkpoint.Tree{Size: in.Uint(), Root: in.Hash()},
		record: in.Bytes(), entries: readList(&in),
	}
	for range in.Count(34) {
		r.documents = append(r.documents, document.Document{Key: document.Key{Index: in.Uint(), Hash: in.Hash()}, Data: in.Bytes()})
	}
	if err := in.Finish(); err != nil {
		return nil, fmt.Errorf("malformed round: %w", err)
	}
	if len(r.entries) == 0 || r.to.Size-r.from.Size != uint64(len(r.entries)) {
		return nil, fmt.Errorf("a round from size %d to %d has %d entries", r.from.Size, r.to.Size, len(r.entries))
	}
	return r, nil
}

func cosignedCommand(note *checkpoint.Signed) []byte {
	return append([]byte{commandCosigned}, note.Bytes()...)
}

func appendList(b []byte, list [][]byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, item := range list {
		b = codec.AppendBytes(b, item)
	}
	return b
}

func readList(in *codec.Reader) [][]byte {
	list := make([][]byte, in.Count(1))
	for i := range list {
		list[i] = in.Bytes()
	}
	return list
}
