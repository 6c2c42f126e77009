//go:build !unix

package durable

import (
	"errors"
	"io/fs"
)

// Nodes run only on Unix. Elsewhere this package serves the verifiers, and in a browser the client.

const nonblocking = 0

// Free returns the bytes that can still be written in dir.
func Free(string) (uint64, error) { return 0, errors.ErrUnsupported }

// Device names the one that holds a file, or is empty if that is not known.
func Device(fs.FileInfo) string { return "" }

// hasOtherLinks cannot tell, and so has its callers take care.
func hasOtherLinks(fs.FileInfo) bool { return true }

func allocated(info fs.FileInfo) int64 { return info.Size() }
