package populate

import (
	"testing"

	"meridian.example/cadastre/entry"
)

func TestSharesAreAsUnevenAsARealRegistrys(t *testing.T) {
	counts := shares(4_000_000, 30_000)
	top, all := 0, 0
	for i, n := range counts {
		if all += n; i < 300 {
			top += n
		}
	}
	if median := counts[15_000]; all != 4_000_000 || top < all*82/100 || top > all*84/100 || median < 2 || median > 3 {
		t.Errorf("%d records, %d with the top 1%%, median %d", all, top, median)
	}
}

func TestCountsAreExactAndRepeat(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {7, 7}, {5000, 1}, {20_000, 300}} {
		first, err := Manifest(size[0], size[1], 3)
		if err != nil {
			t.Fatal(err)
		}
		names, holders := map[entry.Name]bool{}, 0
		for chunk := range first.Chunks {
			_, items, err := entry.ParseImport(chunk)
			if err != nil {
				t.Fatal(err)
			}
			for _, item := range items {
				switch item.What {
				case entry.ImportRecord:
					names[item.Name] = true
				case entry.ImportHolder:
					holders++
				}
			}
		}
		if again, _ := Manifest(size[0], size[1], 3); len(names) != size[0] || holders != size[1] || again.First != first.First {
			t.Errorf("asked for %v, got %d records and %d holders", size, len(names), holders)
		}
	}
}
