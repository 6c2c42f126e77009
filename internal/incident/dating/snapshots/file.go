package snapshots

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/trust"
)

// A witness's file is a header, its rows and a CRC-32. The rows' signatures were checked as they came,
// and the directory is its owner's own, as the progress beside it is. A damaged file is fetched again.

func (s *Set) header() []byte {
	return []byte("cadastre clock file v1 " + s.Chain.ID().String() + "\n")
}

func (s *Set) path(w trust.Cosigner) string { return filepath.Join(s.Dir, w.Key.String()) }

// read returns the rows in a witness's file that no record has cut off since.
func (s *Set) read(w trust.Cosigner) []clock.Row {
	if s.Dir == "" {
		return nil
	}
	file, _ := os.ReadFile(s.path(w))
	body, ok := bytes.CutPrefix(file, s.header())
	end := len(body) - crc32.Size
	if !ok || end < 0 || binary.BigEndian.Uint32(body[end:]) != crc32.ChecksumIEEE(body[:end]) {
		return nil
	}
	rows, _ := clock.ParseRows(body[:end])
	return cosign.ExtendRows(s.Chain, rows[:0], rows)
}

// save moves the rows that have come into their files. Only a waiting caller does, so that nothing
// is written once it has gone. Rows that cannot be written stay in memory. It needs s.mu.
func (s *Set) save() {
	if s.Dir == "" {
		return
	}
	files := map[string]func() []byte{}
	for _, w := range s.witnesses {
		if w.rows != nil {
			files[filepath.Base(s.path(w.from))] = func() []byte {
				file := clock.AppendRows(s.header(), w.rows)
				return binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE(file[len(s.header()):]))
			}
		}
	}
	unsynced := durable.Policy(func(*os.File) error { return nil })
	if len(files) == 0 || os.MkdirAll(s.Dir, 0o755) != nil || unsynced.WriteFiles(s.Dir, files, 0o644) != nil {
		return
	}
	for _, w := range s.witnesses {
		w.rows = nil
	}
}
