package stage

import (
	"encoding/binary"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// Effects is a list of Effect, in order of index.
type Effects []byte

// An Effect is a write to the upper layers that the records can see. It holds for
// record changes at its index and later.
type Effect struct {
	Index uint64
	Kind  EffectKind
	// Holder is a number that stands for one. Enrolled gives it, and it is small.
	Holder uint32
	Flag   bool
	// Numbers is for Added and Moved, and Bytes for the others.
	Numbers number.Range
	Bytes   []byte
}

// EffectKind says what an Effect does.
type EffectKind uint8

// The kinds of effect.
const (
	// Opened opens the plan's next epoch.
	Opened EffectKind = iota
	// Adopted gives rules.Adoption the stamp in Bytes.
	Adopted
	// Enrolled adds the holder whose ID is Bytes. Flag says that the trustees are its last resort.
	Enrolled
	// Edits gives the key in Bytes the edit role if Flag is set, and otherwise takes it.
	Edits
	// Demands gives the holder's rules.Holder.Demand, as the one byte of Bytes.
	Demands
	// Serves gives the key in Bytes the roles in the byte after it. Only the pool's contacts have
	// that effect, and those without the edit role of a holder that has ever had a Demands.
	Serves
	// Limits gives the key in Bytes the rules.Contact.EditRange that follows it, or none. Edits and Serves leave out such a key.
	Limits
	// Imported says that the import chunk at its index was applied. Its Holder is the
	// period of the last change before it, as of which tombstones were pruned.
	Imported
	// ImportedList gives an AS set the list in Bytes, as from AppendImportedList. Its Holder is as for Imported.
	ImportedList
	// Wrote and Held are only for a plan with Seals. The Bytes of Wrote are a key of the trie, after its
	// length. If Flag is set the rest is its value, and otherwise the key is deleted. No shard needs it.
	Wrote
	// The Bytes of Held are a holding's range, and then its body in its bucket, or none if it is gone.
	Held
	// Added gives numbers that nobody held to the holder.
	Added
	// Moved transfers numbers to the holder. Flag says that it drops assignments.
	Moved
)

// Add appends e.
func (list Effects) Add(e *Effect) Effects {
	list = binary.LittleEndian.AppendUint64(list, e.Index<<8|uint64(e.Kind)<<1)
	if e.Flag {
		list[len(list)-8] |= 1
	}
	list = binary.LittleEndian.AppendUint32(list, e.Holder)
	if e.Kind >= Added {
		return e.Numbers.Append(list)
	}
	return codec.AppendBytes(list, e.Bytes)
}

// Cut reads the first effect into e, which aliases the list, and returns the rest.
func (list Effects) Cut(e *Effect) Effects {
	const head = 8 + 4
	word := binary.LittleEndian.Uint64(list)
	e.Index, e.Kind, e.Flag, e.Holder = word>>8, EffectKind(uint8(word)>>1), word&1 != 0, binary.LittleEndian.Uint32(list[8:])
	if e.Kind >= Added {
		return list[head+number.DecodeInto(&e.Numbers, list[head:]):]
	}
	start, end := codec.BytesAt(list, head)
	e.Bytes = list[start:end]
	return list[end:]
}

// Without returns the list less its effects of one kind, and a list of those. The first takes over the memory of list.
func (list Effects) Without(kind EffectKind) (kept, removed Effects) {
	var e Effect
	for kept = list[:0]; len(list) > 0; {
		rest := list.Cut(&e)
		if encoded := list[:len(list)-len(rest)]; e.Kind == kind {
			removed = append(removed, encoded...)
		} else {
			kept = append(kept, encoded...)
		}
		list = rest
	}
	return kept, removed
}
