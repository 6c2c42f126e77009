package settle

import (
	"testing"

	"meridian.example/cadastre/checkpoint"
)

func FuzzParseCut(f *testing.F) {
	tree := checkpoint.Tree{Size: 7, Root: checkpoint.Hash{0xfb, 0xff}}
	if got, err := ParseCut(CutName(tree)); err != nil || got != tree {
		f.Fatalf("got %v, %v", got, err)
	}
	for _, text := range []string{"", "7", "7:", ":" + tree.Root.String(), "-7:" + tree.Root.String(), "7:AAAA"} {
		if _, err := ParseCut(text); err == nil {
			f.Errorf("%q is taken for a cut", text)
		}
	}
	f.Add(CutName(tree))
	f.Fuzz(func(t *testing.T, text string) {
		if tree, err := ParseCut(text); err == nil {
			if again, err := ParseCut(CutName(tree)); err != nil || again != tree {
				t.Fatalf("%q reads back as %v, %v", text, again, err)
			}
		}
	})
}
