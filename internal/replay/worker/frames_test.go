package worker

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/iotest"
)

// A call to a worker that was found dead ends with that finding, which can wrap io.EOF.
func TestFinalRecordsThatAreCutShortOrStaleAreNeverTaken(t *testing.T) {
	const applied = 9
	whole := slices.Concat(packFrame([]byte("ab")), packFrame([]byte("c")), []byte{0, applied})
	read := func(b []byte, end error, spans int) (frames []string, err error) {
		_, err = readFrames(bufio.NewReader(io.MultiReader(bytes.NewReader(b), iotest.ErrReader(end))), spans, func(frame []byte) error {
			frames = append(frames, string(frame))
			return nil
		})
		return frames, err
	}
	if frames, err := read(whole, io.EOF, applied); err != nil || fmt.Sprintf("%s", frames) != "[ab c]" {
		t.Errorf("the whole reply gives %q: %v", frames, err)
	}
	if frames, err := read(whole, io.EOF, applied+1); err == nil {
		t.Errorf("a shard that lacks a span gives %q", frames)
	}
	for _, end := range []error{io.EOF, fmt.Errorf("the worker failed: %w", io.EOF)} {
		for n := range whole {
			if frames, err := read(whole[:n], end, applied); err == nil {
				t.Errorf("%d bytes and then %q give %q", n, end, frames)
			}
		}
	}
	claimsGigabytes := []byte{12, 0x28, 0xb5, 0x2f, 0xfd, 0xa0, 0xff, 0xff, 0xff, 0x7f, 1, 0, 0, 0, applied}
	if frames, err := read(claimsGigabytes, io.EOF, applied); err == nil {
		t.Errorf("a frame that claims 2 GiB gives %q", frames)
	}
}
