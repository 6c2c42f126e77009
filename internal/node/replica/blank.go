package replica

import (
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/store/archive/document"
)

// A blanker takes erased documents out of Raft's commands. A round without its document would be invalid,
// so the whole round gives way to one that every replica skips. A replica that lacks the round then
// fetches it, as saved history, when the next command shows the gap.
type blanker struct {
	erased func(document.Key) bool
	// saved returns a checkpoint that outlasts Raft's log. Raft must keep a later round, or a rival of the same size.
	saved func() checkpoint.Tree
}

// Command implements consensus.Blanker.
func (b blanker) Command(command []byte) []byte {
	in, saved := codec.NewReader(command), b.saved()
	// Most rounds are beyond the saved size, and need not be parsed.
	if in.Byte() != commandRound || in.Uint() >= saved.Size {
		return nil
	}
	rd, err := parseRound(command[1:])
	if err != nil || rd.to.Size >= saved.Size && rd.to != saved ||
		!slices.ContainsFunc(rd.documents, func(d document.Document) bool { return b.erased(d.Key) }) {
		return nil
	}
	return blankRound(len(command))
}

// Snapshot implements consensus.Blanker. A snapshot has the rounds that were open when it was taken.
func (b blanker) Snapshot(snapshot []byte) []byte {
	in := codec.NewReader(snapshot)
	commands, changed := readList(&in), false
	for i, command := range commands {
		if blank := b.Command(command); blank != nil {
			commands[i], changed = blank, true
		}
	}
	if !changed || in.Finish() != nil {
		return nil
	}
	return appendList(nil, commands)
}

// blankRound returns a command of the given length, whose round starts at size 0 and so before any replica's saved state.
func blankRound(length int) []byte {
	rd := &round{to: checkpoint.Tree{Size: 1}, entries: [][]byte{nil}}
	rd.entries[0] = make([]byte, length-len(rd.command()))
	for len(rd.command()) > length { // its length has a longer prefix now
		rd.entries[0] = rd.entries[0][1:]
	}
	rd.record = make([]byte, length-len(rd.command())) // one byte, where that prefix has just become shorter again
	return rd.command()
}
