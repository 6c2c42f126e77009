package witness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A standing is all that a witness's votes and cosignatures bind it to, in an epoch that
// escrows. It is stored in one piece, so that a call waits for the disk once.
type standing struct {
	record         trust.Hash // digest of the epoch's record
	term           uint64
	voted          checkpoint.Tree
	votedSignature sig.Signature
	last           retained // of epoch 0 until the witness has cosigned in this epoch
	escrow         string   // last's escrowed note, or empty
}

func standingOf(g *gate.Gate, last retained) standing {
	st := standing{record: g.Chain.Current().Digest, term: g.Term(), voted: g.Voted, votedSignature: g.VotedSignature, last: last}
	if g.Escrow != nil {
		st.escrow = string(g.Escrow.Bytes())
	}
	return st
}

const (
	standingMagic = "cadastre standing v1\n"
	// standingRoom is allotted to each file at once, so that a full disk stops no round.
	standingRoom = 4096
)

var standingFiles = [2]string{"standing-0", "standing-1"}

// standingHeader is the part of a file that has a fixed size. The escrowed note and a CRC follow.
type standingHeader struct {
	Magic          [len(standingMagic)]byte
	Sequence       uint64
	Record         trust.Hash
	Term           uint64
	Voted          checkpoint.Tree
	VotedSignature sig.Signature
	Last           [slotSize]byte
	EscrowBytes    uint32
}

func (st standing) encode(sequence uint64) []byte {
	b, _ := binary.Append(nil, binary.BigEndian, standingHeader{ // all its fields have a fixed size
		[len(standingMagic)]byte([]byte(standingMagic)), sequence, st.record, st.term,
		st.voted, st.votedSignature, [slotSize]byte(st.last.encode()), uint32(len(st.escrow)),
	})
	b = append(b, st.escrow...)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// decodeStanding returns sequence 0 for a file that is empty, torn or damaged.
func decodeStanding(file []byte) (_ standing, sequence uint64) {
	var h standingHeader
	start, err := binary.Decode(file, binary.BigEndian, &h)
	if err != nil || string(h.Magic[:]) != standingMagic || uint64(len(file)-start) < uint64(h.EscrowBytes)+crc32.Size {
		return standing{}, 0
	}
	end := start + int(h.EscrowBytes)
	last, ok := decodeSlot(&h.Last)
	if !ok || binary.BigEndian.Uint32(file[end:]) != crc32.Checksum(file[:end], castagnoli) {
		return standing{}, 0
	}
	return standing{h.Record, h.Term, h.Voted, h.VotedSignature, last, string(file[start:end])}, h.Sequence
}

func readStanding(file io.ReaderAt) (_ standing, sequence uint64, _ error) {
	b, err := io.ReadAll(io.NewSectionReader(file, 0, standingRoom+checkpoint.MaxNoteBytes))
	st, sequence := decodeStanding(b)
	return st, sequence, err
}

// standings writes each standing over the one before the last, so a torn write leaves the last whole.
type standings struct {
	files     [2]*os.File
	sequence  uint64
	current   standing
	simulated bool // sync at close only
}

func openStandings(dir string, simulated bool) (*standings, error) {
	s := &standings{simulated: simulated}
	for i, name := range standingFiles {
		if err := s.open(i, filepath.Join(dir, name)); err != nil {
			return nil, errors.Join(err, s.close())
		}
	}
	return s, nil
}

func (s *standings) open(i int, path string) (err error) {
	if s.files[i], err = durable.OpenFile(path, 0o644); err != nil {
		return err
	}
	st, sequence, err := readStanding(s.files[i])
	switch {
	case err != nil:
		return err
	case sequence == 0:
		// A witness with a full disk still starts and answers. Its first save then reports the failure.
		_, _ = s.files[i].WriteAt(make([]byte, standingRoom), 0)
	case sequence > s.sequence:
		s.current, s.sequence = st, sequence
		durable.Sync(s.files[i]) // a killed process may have left it in the page cache only
	}
	return nil
}

// save stores st durably, unless it is stored already.
func (s *standings) save(st standing) error {
	if st == s.current {
		return nil
	}
	next := s.sequence + 1
	file := s.files[next%2]
	if _, err := file.WriteAt(st.encode(next), 0); err != nil {
		return fmt.Errorf("storing the vote for size %d: %w", st.voted.Size, err)
	}
	if !s.simulated {
		durable.Sync(file)
	}
	s.current, s.sequence = st, next
	return nil
}

func (s *standings) close() (err error) {
	for _, file := range s.files {
		if file != nil {
			if s.simulated && s.sequence > 0 {
				durable.Sync(file)
			}
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
