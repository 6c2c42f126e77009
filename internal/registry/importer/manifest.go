package importer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/internal/registry/fields"
)

// A saved manifest is a line with its version, the hash of its first chunk,
// and each chunk after its uint16 length.
const (
	manifestKind    = "cadastre import manifest "
	manifestVersion = manifestKind + "v1\n"
)

// Save writes the manifest to a file, which Load reads in place of the sources.
// It replaces an earlier manifest, but no other file.
func (r *Result) Save(path string) error {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		old, err := os.Open(path)
		if err != nil {
			return err
		}
		start, _ := bufio.NewReader(old).Peek(len(manifestKind))
		_ = old.Close()
		if len(start) > 0 && string(start) != manifestKind {
			return fmt.Errorf("%s exists and is not a manifest; choose another name", path)
		}
	}
	return outfile.Stream(path, 0o644, func(w io.Writer) error {
		_, err := w.Write(append([]byte(manifestVersion), r.First[:]...))
		for chunk := range r.Chunks {
			if err != nil {
				break
			}
			_, err = w.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(chunk))), chunk...))
		}
		return err
	})
}

func readManifest(path string, in *bufio.Reader) (*Result, error) {
	damaged := fmt.Errorf("%s: the manifest is truncated or damaged; make it again with cadastre import", path)
	head := make([]byte, len(manifestVersion)+len(entry.Hash{}))
	if _, err := io.ReadFull(in, head); err != nil {
		return nil, damaged
	}
	if string(head[:len(manifestVersion)]) != manifestVersion {
		return nil, fmt.Errorf("%s: the manifest is not of version 1; make it again with this release's cadastre import", path)
	}
	first := entry.Hash(head[len(manifestVersion):])
	report := &Report{Manifest: first, Findings: []Finding{}, Lost: []Loss{}}
	chunks, want := newChunkList(), first
	linked := func(yield func([]byte) bool) {
		for !want.IsZero() {
			var size uint16
			if binary.Read(in, binary.BigEndian, &size) != nil {
				return
			}
			chunk := make([]byte, size)
			if _, err := io.ReadFull(in, chunk); err != nil || len(chunk) <= len(want) || entry.ImportHash(chunk) != want {
				return
			}
			want = entry.Hash(chunk[1:])
			if chunks.add(chunk); !yield(chunk) {
				return
			}
		}
	}
	var public fields.Disclosure
	if err := parallel.InOrder(linked, surveyChunks, func(s chunkSurvey) error {
		public.Merge(s.public)
		report.Holders, report.Holdings, report.Records = report.Holders+s.Holders, report.Holdings+s.Holdings, report.Records+s.Records
		return nil
	}); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !want.IsZero() {
		return nil, damaged
	}
	if _, err := in.ReadByte(); err == nil {
		return nil, damaged
	}
	report.Public = public.Fields()
	report.Files = []File{{path, "manifest", report.Holders + report.Holdings + report.Records}}
	if err := chunks.list.Err(); err != nil {
		return nil, inTemporaryFile(err)
	}
	return &Result{First: first, Chunks: chunks.all, Report: report}, nil
}

// A chunkSurvey counts the items of some chunks, and their fields.
type chunkSurvey struct {
	Report
	public fields.Disclosure
}

func surveyChunks(chunks [][]byte) (s chunkSurvey, err error) {
	var items []entry.Imported
	for _, chunk := range chunks {
		if _, items, err = entry.AppendImport(items[:0], chunk); err != nil {
			return s, err
		}
		for _, item := range slices.DeleteFunc(items, IsOldDatabase) {
			s.countItem(item)
			for name, value := range item.Fields.All() {
				s.public.Add(subjectOf(item), name, value)
			}
		}
	}
	return s, nil
}
