package merkle_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
)

func TestSubtreeOfAcceptsOnlyCompleteSubtrees(t *testing.T) {
	for span, want := range map[[2]uint64]bool{
		{0, 1}: true, {7, 8}: true, {8, 16}: true, {0, 1 << 40}: true,
		{3, 3}: false, {4, 2}: false, {0, 3}: false, {2, 6}: false,
	} {
		if _, complete := merkle.SubtreeOf(span[0], span[1], merkle.Hash{}); complete != want {
			t.Errorf("entries %v: complete is %v", span, complete)
		}
	}
}

func TestOutermostDropsHolesWithinOthers(t *testing.T) {
	got := merkle.Outermost(merkle.Holes{{Level: 0, N: 9}, {Level: 1, N: 0}}, merkle.Holes{{Level: 0, N: 4}, {Level: 2, N: 0}, {Level: 0, N: 9}})
	if want := (merkle.Holes{{Level: 2, N: 0}, {Level: 0, N: 4}, {Level: 0, N: 9}}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestClearTakesOnlyThePartOfAHoleThatIsThere(t *testing.T) {
	entries := slices.Repeat([][]byte{{1}}, 4)
	merkle.Holes{{Level: 0, N: 0}, {Level: 2, N: 1}, {Level: 1, N: 5}, {Level: 0, N: 20}}.Clear(entries, 7)
	for i, kept := range []bool{false, true, true, false} {
		if (entries[i] != nil) != kept {
			t.Errorf("entry %d is %v", 7+i, entries[i])
		}
	}
}
