//go:build unix

package console

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

func canRedraw(*os.File) bool { return true }

// A lineReader leaves echoing and editing to the terminal.
type lineReader struct{ file *os.File }

func newLineReader(file *os.File) *lineReader { return &lineReader{file: file} }

// poll waits a moment for the line to be ended.
func (r *lineReader) poll() (line string, ended bool, err error) {
	if !hasLine(int(r.file.Fd())) {
		return "", false, nil
	}
	typed := make([]byte, longestLine)
	if n, _ := r.file.Read(typed); n > 0 {
		return string(typed[:n]), true, nil
	}
	return "", false, io.EOF
}

// hasLine waits a moment for a line, or for a failure that a read will meet too.
func hasLine(fd int) bool {
	var readable unix.FdSet
	readable.Set(fd)
	n, err := unix.Select(fd+1, &readable, nil, nil, new(unix.NsecToTimeval(lookForStop.Nanoseconds())))
	return n > 0 || err != nil && !errors.Is(err, unix.EINTR)
}
