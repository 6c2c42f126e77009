package reading

import (
	"encoding/binary"
	"testing"
)

// Each query finds its part just before the last one's, so each search goes past all the padding.
func TestAPaddedOldProofIsNotSearchedForLong(t *testing.T) {
	const queries, padding = 200, 1 << 20
	parts := make([]byte, padding) // empty ones
	for i := queries; i > 0; i-- {
		parts = append(binary.BigEndian.AppendUint32(parts, 1), byte(i))
	}
	proof, tries := newSavedProof([]byte{Wording - 1}, parts), 0
	for i := byte(1); i <= queries; i++ {
		if proof.take(func(part []byte) bool { tries++; return len(part) == 1 && part[0] == i }) == nil {
			break
		}
	}
	if tries > padding/8 {
		t.Errorf("%d parts were tried in a proof of %d bytes", tries, len(parts))
	}
}

func TestAnOldProofMayHaveItsPartsInAnotherOrder(t *testing.T) {
	var parts []byte
	for _, name := range "cxbay" {
		parts = append(append(binary.BigEndian.AppendUint32(parts, 400), byte(name)), make([]byte, 399)...)
	}
	for wording, want := range map[byte]string{Wording - 1: "abc", Wording: ""} {
		proof, got := newSavedProof([]byte{wording}, parts), ""
		for _, name := range []byte("abcd") {
			part := proof.take(func(part []byte) bool { return part[0] == name })
			if part == nil {
				break
			}
			got += string(part[0])
		}
		if got != want {
			t.Errorf("wording %d gives the parts %q, want %q", wording, got, want)
		}
	}
}
