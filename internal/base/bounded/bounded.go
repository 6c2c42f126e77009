// Package bounded reads input that may be far too large: a file that a user names, which
// may be a disk image or a device that never ends, or the JSON of a node that lies.
package bounded

import (
	"fmt"
	"io"
	"os"
)

// ReadFile is os.ReadFile for at most limit bytes. A longer regular file is
// refused unread.
func ReadFile(path string, limit int) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	tooLarge := fmt.Errorf("%s is larger than the limit of %d bytes", path, limit)
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() && info.Size() > int64(limit) {
		return nil, tooLarge
	}
	content, err := io.ReadAll(io.LimitReader(f, int64(limit)+1))
	if len(content) > limit {
		return nil, tooLarge
	}
	return content, err
}
