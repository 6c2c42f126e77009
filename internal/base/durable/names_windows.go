package durable

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// This file gives names what they have on Unix: a file that is open can still be
// renamed, replaced and removed. See journal/other-systems.md.

var (
	fullErrors = []error{
		windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED, windows.ERROR_FILE_TOO_LARGE,
	}
	readOnlyErrors = []error{fs.ErrPermission, windows.ERROR_WRITE_PROTECT}
)

// busyPatience is the wait for whoever has a file open for a moment, such as a virus scanner or another command.
const busyPatience = 2 * time.Second

func isBusy(err error) bool {
	return errors.Is(err, windows.ERROR_SHARING_VIOLATION) || errors.Is(err, windows.ERROR_ACCESS_DENIED)
}

func patiently(try func() error) error {
	for began := time.Now(); ; time.Sleep(time.Millisecond + time.Since(began)/20) {
		if err := try(); !isBusy(err) || time.Since(began) > busyPatience {
			return err
		}
	}
}

// openShared differs from os.OpenFile in FILE_SHARE_DELETE, without which the name is fixed until the file is closed.
func openShared(path string, access, disposition uint32, security *windows.SecurityAttributes) (*os.File, error) {
	const sharing = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	const orDirectory = windows.FILE_FLAG_BACKUP_SEMANTICS
	var handle windows.Handle
	name, err := windows.UTF16PtrFromString(path)
	if err == nil {
		handle, err = windows.CreateFile(name, access, sharing, security, disposition, windows.FILE_ATTRIBUTE_NORMAL|orDirectory, 0)
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}

// open is for reading. Of the flags it heeds only O_CREATE.
func open(path string, flag int) (f *os.File, err error) {
	var disposition uint32 = windows.OPEN_EXISTING
	if flag&os.O_CREATE != 0 {
		disposition = windows.OPEN_ALWAYS
	}
	err = patiently(func() (err error) {
		f, err = openShared(path, windows.GENERIC_READ, disposition, nil)
		return err
	})
	return f, err
}

// createTemp keeps other users from a file whose perm does. It would otherwise inherit its folder's readers.
func createTemp(dir, pattern string, perm fs.FileMode) (_ *os.File, err error) {
	var security *windows.SecurityAttributes
	if perm&0o077 == 0 {
		if security, err = forOwner(); err != nil {
			return nil, err
		}
	}
	path := filepath.Join(dir, strings.Replace(pattern, "*", rand.Text()[:16], 1))
	return openShared(path, windows.GENERIC_READ|windows.GENERIC_WRITE, windows.CREATE_NEW, security)
}

// forOwner admits this user, the system and administrators, which is what OpenSSH for Windows asks of a key.
func forOwner() (*windows.SecurityAttributes, error) {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	access, err := windows.SecurityDescriptorFromString("D:P(A;;FA;;;" + user.User.Sid.String() + ")(A;;FA;;;SY)(A;;FA;;;BA)")
	return &windows.SecurityAttributes{Length: uint32(unsafe.Sizeof(windows.SecurityAttributes{})), SecurityDescriptor: access}, err
}

// rename takes one step on NTFS. Elsewhere, as on exFAT, an open file cannot be replaced, so one that stays
// open is first moved aside. Only files that can be computed again stay open, such as a replay's progress.
func rename(from, to string) error {
	err := patiently(func() error { return replace(from, to) })
	if info := stat(to); !isBusy(err) || info == nil || !info.Mode().IsRegular() {
		return err
	}
	aside := asideIn(filepath.Dir(to))
	if os.Rename(to, aside) != nil {
		return err
	}
	if err := os.Rename(from, to); err != nil {
		return errors.Join(err, os.Rename(aside, to))
	}
	_ = os.Remove(aside) // It goes when it is closed, and otherwise only takes room.
	return nil
}

func asideIn(dir string) string { return filepath.Join(dir, ".removed-"+rand.Text()) }

func remove(path string) error { return patiently(func() error { return os.Remove(path) }) }

// removeAll first moves each file out of the tree. Except on NTFS, one that is open would keep its folder until it is closed.
func removeAll(path string) error {
	var folders []string
	outside := filepath.Dir(filepath.Clean(path))
	err := filepath.WalkDir(path, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			folders = append(folders, name)
		} else if err == nil {
			if aside := asideIn(outside); os.Rename(name, aside) == nil {
				name = aside
			}
			err = remove(name)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	for _, folder := range slices.Backward(folders) {
		err = cmp.Or(err, remove(folder))
	}
	return err
}

// replace goes through an os.Root where it can, since only that asks NTFS to replace a file that is open.
func replace(from, to string) error {
	if dir := filepath.Dir(to); dir == filepath.Dir(from) {
		if root, err := os.OpenRoot(dir); err == nil {
			defer root.Close()
			if root.Rename(filepath.Base(from), filepath.Base(to)) == nil {
				return nil
			}
		}
	}
	return os.Rename(from, to)
}

// syncDir reports a failure under any policy, since a directory has no pages of data to lose.
func syncDir(dir string, _ Policy) error {
	// A flush needs the right to add a file or a folder. At the top of a drive, a user has only the second.
	d, err := openShared(dir, windows.FILE_WRITE_DATA, windows.OPEN_EXISTING, nil)
	if errors.Is(err, fs.ErrPermission) {
		d, err = openShared(dir, windows.FILE_APPEND_DATA, windows.OPEN_EXISTING, nil)
	}
	if err == nil {
		err = errors.Join(d.Sync(), d.Close())
	}
	// This process changed nothing in a folder that it may not write, and a network's share flushes none.
	if IsReadOnly(err) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, windows.ERROR_INVALID_FUNCTION) {
		return nil
	}
	return err
}
