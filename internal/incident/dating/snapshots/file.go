package snapshots

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/trust"
)

// A witness's file is a header, its rows and a CRC-32. The rows' signatures were checked as they came,
// and the directory is its owner's own, as the progress beside it is. A damaged file is fetched again,
// and so is one of version 1, which may hide a gap among its rows.

// header names the From with which the rows were asked for, unless that was 0.
func (s *Set) header(first uint64) []byte {
	header := "cadastre clock file v2 " + s.Chain.ID().String()
	if first > 0 {
		header += " " + strconv.FormatUint(first, 10)
	}
	return []byte(header + "\n")
}

func (s *Set) path(w trust.Cosigner) string { return filepath.Join(s.Dir, w.Key.String()) }

// read returns the rows in a witness's file that no record has cut off since, and the first entry that they date.
func (s *Set) read(w trust.Cosigner) (_ []clock.Row, first uint64) {
	if s.Dir == "" {
		return nil, 0
	}
	file, _ := os.ReadFile(s.path(w))
	line, _, _ := bytes.Cut(file, []byte("\n"))
	if len(line) >= len(s.header(0)) {
		first, _ = strconv.ParseUint(string(line[len(s.header(0)):]), 10, 64) // the header is compared below
	}
	body, ok := bytes.CutPrefix(file, s.header(first))
	end := len(body) - crc32.Size
	if !ok || end < 0 || binary.BigEndian.Uint32(body[end:]) != crc32.ChecksumIEEE(body[:end]) {
		return nil, 0
	}
	rows, _ := clock.ParseRows(body[:end])
	return cosign.ExtendRows(s.Chain, rows[:0], rows), first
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
				file := clock.AppendRows(s.header(w.first), w.rows)
				return binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE(file[len(s.header(w.first)):]))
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
