package spill

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestReadingATableInOrderDoesNotHaveItCachedInLargePieces(t *testing.T) {
	const pages, read = 3 * cachedPages, 2 * cachedPages
	a := NewArray[[pageBytes]byte](t.TempDir())
	defer a.discard()
	a.Set(pages-1, [pageBytes]byte{1})
	for place := range uint64(read) {
		a.Get(place)
	}
	mapped, err := unix.Mmap(int(a.file.Fd()), 0, pages*pageBytes, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(mapped) }()
	// The page just past those that were read is cached only if the system read ahead.
	var cached byte
	next := uintptr(unsafe.Pointer(&mapped[read*pageBytes]))
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, next, 1, uintptr(unsafe.Pointer(&cached))); errno != 0 {
		t.Fatal(errno)
	}
	if cached&1 != 0 {
		t.Error("the system read ahead")
	}
}
