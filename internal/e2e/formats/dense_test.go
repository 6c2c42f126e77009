package formats

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/dense"
	"meridian.example/cadastre/state"
)

func TestTheLogAndStateOfEveryReleaseSurviveTheDenseCoding(t *testing.T) {
	for _, set := range must(fs.Glob(os.DirFS("testdata"), "v*")) {
		t.Run(set, func(t *testing.T) {
			dir := t.TempDir()
			check(t, os.CopyFS(dir, os.DirFS(filepath.Join("testdata", set, "replica"))))
			a := must(archive.Open(dir, archive.Options{}))
			defer a.Close()
			entries := must(a.Log.Read(0, int(a.Log.Size()), new(segment.Buffer)))
			var pairs bytes.Buffer
			check(t, must(state.ReadSnapshot(bytes.NewReader(must(os.ReadFile(archive.StatePath(dir)))))).WritePairs(&pairs))

			// Each time that the survey sees them, more of them is common enough for its prelude.
			var s dense.Survey
			for range 4 {
				s.AddChunk(0, entries)
				s.AddPiece(pairs.Bytes())
				p := must(dense.ReadPrelude(s.Prelude()))
				if !slices.EqualFunc(must(p.DecodeChunk(0, len(entries), must(p.EncodeChunk(0, entries)))), entries, bytes.Equal) {
					t.Error("the entries do not come back")
				}
				if !bytes.Equal(must(p.DecodePiece(pairs.Len(), must(p.EncodePiece(pairs.Bytes())))), pairs.Bytes()) {
					t.Error("the state does not come back")
				}
			}
		})
	}
}
