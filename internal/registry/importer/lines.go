package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxLine is the longest line that is read.
const maxLine = 1 << 20

// A Place is a line of an input file. Line is 0 for the file as a whole.
type Place struct {
	File string `json:"file"`
	Line int    `json:"line"`
}

func (p Place) String() string {
	if p.Line == 0 {
		return p.File
	}
	return fmt.Sprintf("%s:%d", p.File, p.Line)
}

// lines reads text line by line.
type lines struct {
	at      Place
	text    []byte // the current line, without its ending or trailing blanks
	padded  bool   // it had trailing blanks
	unended bool   // the current line is the last, and has no line ending
	again   bool
	// endPromised says that the file has announced an end mark, which has not come yet.
	endPromised bool
	// atEnd says that an end mark has come, and no object since.
	atEnd bool
	// madeUp says that rpsl.MadeUp has come, and its object has yet to end.
	madeUp  bool
	scanner *bufio.Scanner
}

func uncompressed(file *os.File) (*bufio.Reader, error) {
	raw := bufio.NewReaderSize(file, 1<<16)
	magic, err := raw.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if !bytes.Equal(magic, []byte{0x1f, 0x8b}) {
		return raw, nil
	}
	unzipped, err := gzip.NewReader(raw)
	if err != nil {
		return nil, readError(Place{File: file.Name()}, err)
	}
	return bufio.NewReader(unzipped), nil
}

func newLines(name string, in io.Reader) *lines {
	l := &lines{at: Place{File: name}}
	l.scanner = bufio.NewScanner(transform.NewReader(in, unicode.BOMOverride(transform.Nop)))
	l.scanner.Buffer(make([]byte, 1<<16), maxLine)
	l.scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		n, line, err := bufio.ScanLines(data, atEOF)
		if n > 0 {
			l.unended = data[n-1] != '\n'
		}
		return n, line, err
	})
	return l
}

func (l *lines) next() bool {
	if l.again {
		l.again = false
		return true
	}
	if !l.scanner.Scan() {
		return false
	}
	l.at.Line++
	l.text = bytes.TrimRight(l.scanner.Bytes(), " \t\r")
	l.padded = len(l.text) < len(l.scanner.Bytes())
	return true
}

// unread makes next give the current line again.
func (l *lines) unread() { l.again = true }

// comment reports whether the current line is a comment, in either format.
func (l *lines) comment() bool {
	return len(l.text) > 0 && (l.text[0] == '#' || l.text[0] == '%')
}

func (l *lines) err() error {
	if err := l.scanner.Err(); err != nil {
		return readError(l.at, err)
	}
	return nil
}

func readError(at Place, err error) error {
	switch {
	case errors.Is(err, bufio.ErrTooLong):
		at.Line++
		return fmt.Errorf("%s: the line is longer than %d bytes, so this is neither a delegated-extended file nor an RPSL dump", at, maxLine)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%s: the gzip data is truncated; download the file again", at.File)
	case errors.Is(err, gzip.ErrChecksum), errors.Is(err, gzip.ErrHeader):
		return fmt.Errorf("%s: the gzip data is damaged (%w); download the file again", at.File, err)
	}
	return fmt.Errorf("reading %s: %w", at.File, err)
}
