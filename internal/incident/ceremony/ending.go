package ceremony

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/trust"
)

// An Ending is the last entries of an upkeep's head. It is that record's Briefing.
//
// Every later head must extend this one, and witnesses cosign any hash that the log key
// shows them. So a trustee signs only a head that mirrors hold, or whose end is at hand.
type Ending struct {
	// Saved is a fully cosigned checkpoint of size First. It is needed only if a quorum
	// of mirrors did not answer with that much.
	Saved *checkpoint.Signed `json:"saved,omitempty"`
	First uint64             `json:"first"`
	// Edge is the hashes of the complete subtrees that make up the entries before First.
	Edge    []checkpoint.Hash `json:"edge"`
	Entries [][]byte          `json:"entries"`
}

// maxEndingBytes leaves room in a statement's file, where an ending is in base64.
const maxEndingBytes = trust.MaxFileBytes * 5 / 8

// BriefEnding returns the Briefing of an upkeep whose head ends in entries, from index first on.
func BriefEnding(head trust.Hashes, saved *checkpoint.Signed, first uint64, entries [][]byte) ([]byte, error) {
	ending := Ending{Saved: saved, First: first, Entries: entries}
	for at := uint64(0); at < first; {
		level := bits.Len64(first-at) - 1
		h, err := head.Hash(level, at>>level)
		if err != nil {
			return nil, err
		}
		ending.Edge = append(ending.Edge, h)
		at += 1 << level
	}
	briefing, err := json.Marshal(ending)
	if len(briefing) > maxEndingBytes {
		return nil, fmt.Errorf("the %d entries that no quorum of mirrors holds take %d bytes, and a draft can carry %d: run cadastre recover",
			len(entries), len(briefing), maxEndingBytes)
	}
	return briefing, err
}

// readEnding checks that a record's Briefing leads from what the mirrors hold to its head.
func readEnding(fenced *trust.Epoch, record *trust.Record, mirrored uint64) (*Ending, error) {
	ending := new(Ending)
	err := errors.New("the draft does not carry them")
	if len(record.Briefing) > 0 {
		err = json.Unmarshal(record.Briefing, ending)
	}
	if err == nil {
		err = ending.check(fenced, record.Head, mirrored)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing shows that anybody holds entries %d to %d, without which no epoch could follow: %w", mirrored, record.Head.Size-1, err)
	}
	return ending, nil
}

func (e *Ending) check(fenced *trust.Epoch, head checkpoint.Tree, mirrored uint64) error {
	wrong := errors.New("the entries that the draft carries do not lead to its head")
	if e.First > head.Size || len(e.Edge) != bits.OnesCount64(e.First) {
		return wrong
	}
	var edge merkle.Edge
	for _, h := range e.Edge {
		edge.AppendSubtree(bits.Len64(e.First-edge.Size())-1, h)
	}
	if e.First > mirrored && !isSaved(fenced, e.Saved, checkpoint.Tree{Size: e.First, Root: edge.Root()}) {
		return fmt.Errorf("the draft carries them only from entry %d on", e.First)
	}
	for _, entry := range e.Entries {
		if len(entry) == 0 { // which is how a source says that it lacks one
			return wrong
		}
		edge.Append(merkle.Leaf(entry))
	}
	if edge.Size() != head.Size || edge.Root() != head.Root {
		return wrong
	}
	return nil
}

func isSaved(e *trust.Epoch, note *checkpoint.Signed, tree checkpoint.Tree) bool {
	if note == nil || note.Tree != tree {
		return false
	}
	_, err := e.Verify(note)
	return err == nil
}
