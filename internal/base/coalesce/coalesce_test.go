package coalesce

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

func TestEveryByteArrivesInOrderWhateverTheLastWrite(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	sizes := []int{1, 100, fullRecord - 1, fullRecord, fullRecord + 22, 2 * mostHeld}
	near, far := net.Pipe()
	defer near.Close()
	c := Conn(near)
	for n := range 200 {
		var writes [][]byte
		for range 1 + n%20 {
			b := make([]byte, sizes[random.Uint64()%uint64(len(sizes))])
			_, _ = random.Read(b)
			writes = append(writes, b)
		}
		go func() {
			for _, b := range writes {
				_, _ = c.Write(b) // the reader notices
			}
		}()
		want := bytes.Join(writes, nil)
		got := make([]byte, len(want))
		if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("message %d differs: %v", n, err)
		}
	}
}

func TestFailureOfHeldBytesIsReported(t *testing.T) {
	near, far := net.Pipe()
	_ = far.Close()
	c := Conn(near)
	_, _ = c.Write(make([]byte, fullRecord)) // it is only held
	if _, err := c.Write([]byte{1}); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("the next write gives %v", err)
	}
}
