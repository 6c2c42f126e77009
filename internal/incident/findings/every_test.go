package findings

import (
	"bytes"
	"testing"
)

func FuzzMarks(f *testing.F) {
	f.Add([]byte{0, 6, earlierMark})
	f.Fuzz(func(t *testing.T, b []byte) {
		var read Marks
		_ = read.UnmarshalText(b) // must not panic
		text, err := Marks(b).MarshalText()
		if err != nil || read.UnmarshalText(text) != nil || !bytes.Equal(read, b) {
			t.Errorf("%x came back as %x: %v", b, read, err)
		}
	})
}
