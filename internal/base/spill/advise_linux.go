package spill

import (
	"os"

	"golang.org/x/sys/unix"
)

// readAtRandom turns off reading ahead. A table is read in order whenever it doubles, and Linux then
// caches it in ever larger pieces, up to 2 MiB. Each later write of one page takes time for its whole piece.
func readAtRandom(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) } // It only saves time.
