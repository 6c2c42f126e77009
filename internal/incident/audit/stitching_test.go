package audit_test

import (
	"flag"
	"fmt"
	"os"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

var (
	seeds   = flag.Uint64("seeds", 6, "how many damaged histories to stitch")
	changes = flag.Uint64("changes", history.MinChanges, "how many changes each has")
)

func TestNoGoodCopyIsStitchedWhateverTheDamage(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dir := history.Dir(t.TempDir())
			planted, err := history.Generate(t.Context(), dir, history.Options{Changes: *changes, Attack: "no-good-copy", Seed: seed}, nil)
			if err != nil {
				t.Fatal(err)
			}
			file, _ := os.ReadFile(dir.Trust())
			chain, err := trust.Parse(file)
			if err != nil {
				t.Fatal(err)
			}
			var sources provenlog.Sources
			for _, s := range planted.Sources {
				sources.Locations = append(sources.Locations, dir.Copy(s.Name))
			}
			tree := sources.Open(t.Context(), chain).Pool.Prove(planted.Head.Size, planted.Head.Root, stitch.Exhaustive)
			if tree == nil {
				t.Fatal("the head was not proven")
			}
			for n := range tree.Chunks() {
				if holes := tree.NewReader().Chunk(n).Holes; holes != nil {
					t.Fatalf("%v are missing", provenlog.SpansOf(holes))
				}
			}
		})
	}
}
