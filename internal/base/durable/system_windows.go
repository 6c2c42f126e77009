package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/windows"
)

// nonblocking is not needed, since opening a pipe never waits here.
const nonblocking = 0

func lockOpen(f *os.File, mode locking) (unlock func(), err error) {
	var info windows.ByHandleFileInformation
	handle := windows.Handle(f.Fd())
	if err := windows.GetFileInformationByHandle(handle, &info); err != nil {
		return nil, err
	}
	if info.FileAttributes&windows.FILE_ATTRIBUTE_DIRECTORY != 0 {
		name := fmt.Sprintf(`Global\cadastre-%08x-%08x%08x`, info.VolumeSerialNumber, info.FileIndexHigh, info.FileIndexLow)
		if mode == beside {
			return shareName(name)
		}
		return lockName(name)
	}
	var how uint32 = windows.LOCKFILE_EXCLUSIVE_LOCK
	if mode != waiting {
		how |= windows.LOCKFILE_FAIL_IMMEDIATELY
	}
	// Nobody else can read or write a locked byte, so it is one far beyond the end.
	beyond := &windows.Overlapped{OffsetHigh: math.MaxInt32}
	if err = windows.LockFileEx(handle, how, 0, 1, 0, beyond); errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return nil, ErrLocked
	}
	return func() { _ = windows.UnlockFileEx(handle, 0, 1, 0, beyond) }, err // if that fails, so does Close
}

// lockName stands in for the lock of a directory, which Windows lacks. Only one process of
// the machine can create an event of a name, and it lasts until that closes it, or ends.
func lockName(name string) (unlock func(), err error) {
	event, err := windows.CreateEvent(nil, 0, 0, windows.StringToUTF16Ptr(name))
	unlock = func() { _ = windows.CloseHandle(event) }                                               // which fails only if it was not opened
	if errors.Is(err, windows.ERROR_ALREADY_EXISTS) || errors.Is(err, windows.ERROR_ACCESS_DENIED) { // the second is another user's
		unlock()
		return nil, ErrLocked
	}
	return sync.OnceFunc(unlock), err
}

// shareName is lockName for those who may hold it together. Each also holds a second
// event, which tells a later one that the first is not held by a process that is alone.
func shareName(name string) (unlock func(), err error) {
	event, err := windows.CreateEvent(nil, 0, 0, windows.StringToUTF16Ptr(name))
	var sign windows.Handle
	switch shared := windows.StringToUTF16Ptr(name + "-shared"); {
	case err == nil:
		sign, err = windows.CreateEvent(nil, 0, 0, shared)
	case errors.Is(err, windows.ERROR_ALREADY_EXISTS):
		sign, err = windows.OpenEvent(windows.SYNCHRONIZE, false, shared)
	}
	unlock = sync.OnceFunc(func() { _, _ = windows.CloseHandle(sign), windows.CloseHandle(event) }) // in this order, so that no sign outlasts the lock
	if err == nil {
		return unlock, nil
	}
	unlock()
	if errors.Is(err, windows.ERROR_FILE_NOT_FOUND) || errors.Is(err, windows.ERROR_ALREADY_EXISTS) || errors.Is(err, windows.ERROR_ACCESS_DENIED) {
		err = ErrLocked
	}
	return nil, err
}

// Free returns the bytes that can still be written in dir.
func Free(dir string) (free uint64, err error) {
	name, err := windows.UTF16PtrFromString(filepath.Clean(dir) + `\`) // A network's share needs that ending.
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(name, &free, nil, nil)
	}
	return free, err
}

// Device names the one that holds a file, or is empty if that is not known.
func Device(fs.FileInfo) string { return "" }

// Inode numbers a file on its device, or is 0 if that is not known.
func Inode(fs.FileInfo) uint64 { return 0 }

// hasOtherLinks has its callers take care if it cannot tell.
func hasOtherLinks(path string, _ fs.FileInfo) bool {
	f, err := open(path, os.O_RDONLY)
	if err != nil {
		return true
	}
	defer f.Close()
	var info windows.ByHandleFileInformation
	return windows.GetFileInformationByHandle(windows.Handle(f.Fd()), &info) != nil || info.NumberOfLinks > 1
}

func allocated(info fs.FileInfo) int64 { return info.Size() }
