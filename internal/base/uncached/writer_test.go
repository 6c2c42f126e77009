package uncached

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileOfAnyLengthIsWrittenWhole(t *testing.T) {
	all := make([]byte, (stretches+2)*stretch+Align+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(all)
	for _, size := range []int{0, 1, Align, stretch - 1, stretch, stretch + Align, len(all)} {
		f, err := os.Create(filepath.Join(t.TempDir(), "file"))
		if err != nil {
			t.Fatal(err)
		}
		err = Write(f, func(w io.Writer) error {
			_, first := w.Write(all[:size/3])
			_, second := w.Write(all[size/3 : size])
			return errors.Join(first, second)
		})
		got, unread := os.ReadFile(f.Name())
		if err := errors.Join(err, unread, f.Close()); err != nil || !bytes.Equal(got, all[:size]) {
			t.Errorf("wrote %d bytes and read %d others: %v", size, len(got), err)
		}
	}
}

func TestAWriteAtAnyOffsetChangesJustThoseBytes(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	random, want := rand.NewChaCha8([32]byte{}), make([]byte, stretch+4*Align)
	for _, write := range [][2]int{{0, len(want)}, {1, 0}, {1, 10}, {Align - 1, 2}, {Align, Align}, {7, stretch + 2*Align}} {
		part := want[write[0]:][:write[1]]
		_, _ = random.Read(part)
		err := WriteAt(f, part, int64(write[0]))
		if got, unread := os.ReadFile(f.Name()); errors.Join(err, unread) != nil || !bytes.Equal(got, want) {
			t.Errorf("after %d bytes at %d the file is wrong: %v", write[1], write[0], errors.Join(err, unread))
		}
	}
}

func TestAFailedWriteIsReportedAndStopsTheProducer(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err := errors.Join(err, f.Close()); err != nil {
		t.Fatal(err)
	}
	for name, produce := range map[string]func(io.Writer) error{
		"short": func(w io.Writer) error {
			_, err := w.Write([]byte("end"))
			return err
		},
		"endless": func(w io.Writer) error {
			_, err := io.Copy(w, rand.NewChaCha8([32]byte{}))
			return err
		},
	} {
		if err := Write(f, produce); !errors.Is(err, os.ErrClosed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
