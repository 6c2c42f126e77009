package mentions

import (
	"os"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

var must = logtest.Must

// generated returns a log of one whole chunk and a little more, and its replay.
func generated(t *testing.T, attack string) (*provenlog.Log, replay.Log) {
	t.Helper()
	dir := history.Dir(t.TempDir())
	expected, err := history.Generate(t.Context(), dir, history.Options{Changes: 57_000, Attack: attack, Seed: 1}, progress.New(t.Output()))
	must(t, err)
	file, err := os.ReadFile(dir.Trust())
	must(t, err)
	chain, err := trust.Parse(file)
	must(t, err)
	log := provenlog.Sources{Locations: []string{dir.Copy("mirror0")}}.OpenAround(t.Context(), nil).Prove(expected.Head, nil)
	return log, replay.Log{Size: expected.Head.Size, Epochs: chain.Effects(), Stored: log.Stored(), NewReader: log.NewReader}
}

func noted(t *testing.T, log *provenlog.Log, input replay.Log) (dir string) {
	t.Helper()
	dir = t.TempDir()
	w := NewWriter(dir, log.WholeHash, true)
	_, err := replay.Replay(t.Context(), input, replay.Options{Observers: replay.Observers{Scanned: w.Add}})
	must(t, err)
	must(t, w.Err())
	return dir
}

// given returns the numbers that an entry gives to holders.
func given(b []byte) (ranges []number.Range) {
	if _, items, err := entry.ParseImport(b); err == nil {
		for _, item := range items {
			ranges = append(ranges, item.Name.Range)
		}
	}
	if change, err := entry.ParseChange(b); err == nil && slices.Contains([]entry.Code{entry.CodeTransfer, entry.CodeAddNumbers}, change.Op.Code()) {
		r, _ := entry.Addresses(change.Op)
		ranges = append(ranges, r)
	}
	return ranges
}

func TestNoNoteHidesASignatureOrAChangeOfHolder(t *testing.T) {
	testenv.Slow(t)
	for _, attack := range []string{"takeover", "imported", "resale"} {
		t.Run(attack, func(t *testing.T) {
			t.Parallel()
			log, stored := generated(t, attack)
			plain := stored
			plain.Stored = nil
			for _, input := range []replay.Log{stored, plain} {
				var note Note
				RuledOut(noted(t, log, input), 1, log.ChunkHash, func(n Note) bool { note = n; return true })
				if note.keys == nil {
					t.Fatal("the chunk has no note")
				}
				checkNote(t, note, log.Tree.NewReader().Chunk(0).Entries)
			}
		})
	}
}

func checkNote(t *testing.T, note Note, entries [][]byte) {
	t.Helper()
	for index, b := range entries {
		for _, r := range given(b) {
			if !note.MayGive(number.Single(r.Family, r.First)) || !note.MayGive(number.Single(r.Family, r.Last)) || !note.MayGive(r.Family.All()) {
				t.Fatalf("entry %d gives %s, which the note rules out", index, r)
			}
		}
		change, err := entry.ParseChange(b)
		if err != nil {
			continue
		}
		for _, s := range change.Signatures {
			if !note.MaySign(&s.Key) {
				t.Fatalf("entry %d is signed by %s, which the note rules out", index, s.Key)
			}
		}
	}
	passed := 0
	for n := range 250 {
		if note.MaySign(new(sig.KeyFromSeed([32]byte{byte(n)}).Public())) {
			passed++
		}
	}
	if passed > 10 {
		t.Errorf("%d of 250 keys that never signed pass the note", passed)
	}
}

func TestADamagedNoteOrOneOfAnotherChunkRulesNothingOut(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	log, input := generated(t, "standard")
	dir := noted(t, log, input)
	unused, err := number.Parse("240.0.0.0/8")
	must(t, err)
	may := func(n Note) bool { return n.MayGive(unused) }
	if out := RuledOut(dir, 2, log.ChunkHash, may); !out[0] || out[1] {
		t.Fatalf("of a whole chunk and a partial one, %v are ruled out", out)
	}
	if RuledOut(dir, 1, func(uint64) (merkle.Hash, bool) { return merkle.Hash{1}, true }, may)[0] {
		t.Error("another log's chunk was ruled out")
	}
	file, err := os.ReadFile(path(dir, 0))
	must(t, err)
	for at := 0; at < len(file); at += 97 {
		flipped := slices.Clone(file)
		flipped[at] ^= 4
		for _, damaged := range [][]byte{flipped, file[:at]} {
			must(t, os.WriteFile(path(dir, 0), damaged, 0o644))
			if RuledOut(dir, 1, log.ChunkHash, may)[0] {
				t.Fatalf("a note that is damaged at byte %d was believed", at)
			}
		}
	}
}
