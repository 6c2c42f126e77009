//go:build !unix && !windows

package durable

import (
	"errors"
	"io/fs"
)

// In a browser this package serves the client and the verifiers.

const nonblocking = 0

// Free returns the bytes that can still be written in dir.
func Free(string) (uint64, error) { return 0, errors.ErrUnsupported }

// Device names the one that holds a file, or is empty if that is not known.
func Device(fs.FileInfo) string { return "" }

// Inode numbers a file on its device, or is 0 if that is not known.
func Inode(fs.FileInfo) uint64 { return 0 }

// hasOtherLinks cannot tell, and so has its callers take care.
func hasOtherLinks(string, fs.FileInfo) bool { return true }

func allocated(info fs.FileInfo) int64 { return info.Size() }
