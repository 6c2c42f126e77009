package replay

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// A Log is the entries to replay, what the trustees have signed about them, and the machines that read them.
type Log struct {
	// Size is how many entries to replay.
	Size uint64
	// Epochs are the effects of the trustees' records, the founding first. Each
	// is applied before the entry at its Index, which is at most Size.
	Epochs []rules.Epoch
	// Rules is the version of the rules for entries that no recovery in Epochs
	// has judged, or 0 for the newest.
	Rules uint64
	// Certified, if not nil, is the quarantine of the latest recovery in Epochs.
	// Without it, that is recomputed where it matters, which goes wrong if the
	// log has gained a hole before that recovery's head.
	Certified *verdict.Store

	// Stored, if set, is asked first for each whole chunk. NewReader is called by
	// each scanner that needs any other.
	Stored    stage.Stored
	NewReader func() Reader
	// Fleet, if set, scans the log and applies its record changes, unless few entries are added for the size of the state.
	Fleet Fleet

	Machine
}

// A Machine is what a replay may use of the computer that it runs on. None of it changes a result.
type Machine struct {
	// Scratch is the directory for long lists, or "" for the system's.
	Scratch string
	// Workers is the number of cores to use, or 0 for all.
	Workers int
	// Shards is how many ways to split the records, or 0 for what suits the cores. If it is
	// set, even a short tail is replayed in shards, and by any Fleet.
	Shards int

	// Tests set these to reach the paths of huge logs. Unless 0, pieceBytes replaces
	// usualPiece, memory what allowed gives, room what heapRoom gives, chunkWork what costlyChunk gives,
	// and mostDiffering the limit of a difference.
	pieceBytes                             int
	memory, room, chunkWork, mostDiffering int64
	// keepsBase has the shards take only the records that they need, and reloadsFork has the second replay load a state.
	keepsBase, reloadsFork bool
}

// EndingAt returns the first size entries, without the epochs that begin later.
func (l Log) EndingAt(size uint64) Log {
	l.Size = size
	l.Epochs = slices.DeleteFunc(slices.Clone(l.Epochs), func(e rules.Epoch) bool { return e.Index > size })
	return l
}

func (l Log) check() error {
	if len(l.Epochs) == 0 || l.Epochs[0].Index != 0 {
		return errors.New("replay needs the founding epoch")
	}
	for i, e := range l.Epochs {
		if e.Version == 0 || e.Version > rules.Version {
			return fmt.Errorf("an epoch uses version %d of the rules, and this program knows up to version %d: upgrade it", e.Version, rules.Version)
		}
		if e.Index > l.Size || i > 0 && e.Index < l.Epochs[i-1].Index {
			return fmt.Errorf("an epoch begins at entry %d, out of order or beyond the %d to replay", e.Index, l.Size)
		}
	}
	return nil
}
