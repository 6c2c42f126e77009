package trust

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// MaxFileBytes limits a trust file, a statement, or a bundle of them.
const MaxFileBytes = 32 << 20

// Short lines and values take far more memory parsed than as text. Those that a
// record can have many of are long, so these limits refuse none that fits in a file.
const (
	maxLines       = MaxFileBytes / 48 // not counting comments
	maxJSONValues  = MaxFileBytes / 8  // on one line
	maxJSONObjects = 1 << 16
)

// A file is a run of sections. Each starts with one of these lines.
const (
	recordHeader    = "cadastre record v1"
	recordHeaderV2  = "cadastre record v2"
	recordHeaderV3  = "cadastre record v3"
	fenceHeader     = "cadastre fence v1"
	answerHeader    = "cadastre answer v1"
	addressesHeader = "cadastre addresses v1"
	erasuresHeader  = "cadastre erasures v1"
	vouchHeader     = "cadastre vouch v1"
)

// A line is read word by word. The first failure sticks, so that a caller
// checks once, at the end of the line.
type line struct {
	number int
	text   string
	rest   string
	err    error
}

type section []line

// A rawLine is a line that counts, and where it starts in its file.
type rawLine struct {
	number, offset int
	text           []byte
}

// rawLines walks a file, dropping what editors and mail add: a byte order
// mark, carriage returns, outer blanks and empty lines. Comments go too.
func rawLines(file []byte) iter.Seq[rawLine] {
	return func(yield func(rawLine) bool) {
		rest := bytes.TrimPrefix(file, []byte("\ufeff"))
		number, offset := 0, len(file)-len(rest)
		for whole := range bytes.Lines(rest) {
			number++
			text := bytes.Trim(whole, " \t\r\n")
			if len(text) > 0 && text[0] != '#' && !yield(rawLine{number, offset, text}) {
				return
			}
			offset += len(whole)
		}
	}
}

// isHeader reports whether l starts a section, as the first line of a file must.
func (l rawLine) isHeader(first bool) (bool, error) {
	switch string(l.text) {
	case recordHeader, recordHeaderV2, recordHeaderV3, fenceHeader, answerHeader, addressesHeader, erasuresHeader, vouchHeader:
		return true, nil
	}
	if bytes.HasPrefix(l.text, []byte("cadastre ")) {
		return false, fmt.Errorf("line %d: %.60q is a kind or version of file that this release does not read here", l.number, l.text)
	}
	if first {
		return false, fmt.Errorf("line %d: this is not a trust file or a trustees' statement: those are UTF-8 text, and start with a line such as %q", l.number, recordHeader)
	}
	return false, nil
}

func checkFileSize(file []byte) error {
	if len(file) > MaxFileBytes {
		return fmt.Errorf("the file has %d bytes, over the limit of %d", len(file), MaxFileBytes)
	}
	return nil
}

// sections splits a file.
func sections(file []byte) ([]section, error) {
	if err := checkFileSize(file); err != nil {
		return nil, err
	}
	var all []section
	count := 0
	for raw := range rawLines(file) {
		header, err := raw.isHeader(count == 0)
		if err != nil {
			return nil, err
		}
		count++
		if count > maxLines {
			return nil, fmt.Errorf("line %d: the file is over the limit of %d lines", raw.number, maxLines)
		}
		if header {
			all = append(all, nil)
		}
		text := string(raw.text)
		all[len(all)-1] = append(all[len(all)-1], line{number: raw.number, text: text, rest: text})
	}
	return all, nil
}

// onlySection returns the one section of a file that must have no other.
func onlySection(file []byte, header string) (section, error) {
	all, err := sections(file)
	if err != nil {
		return nil, err
	}
	if len(all) != 1 || all[0].header() != header {
		return nil, fmt.Errorf("want a file with exactly one %q section", header)
	}
	return all[0], nil
}

func (s section) header() string { return kindOf(s[0].text) }

// kindOf returns one header for all versions of a kind of section.
func kindOf(header string) string {
	if header == recordHeaderV2 || header == recordHeaderV3 {
		return recordHeader
	}
	return header
}

// each passes every line after the header to read, with its first word.
func (s section) each(read func(keyword string, l *line)) error {
	for _, l := range s[1:] {
		read(l.word(), &l)
		if l.rest != "" {
			l.fail(errors.New("unexpected text"))
		}
		if l.err != nil {
			return fmt.Errorf("line %d, %.60q: %w", l.number, l.text, l.err)
		}
	}
	return nil
}

// matches compares s with what its parsed value encodes to. So each statement
// has one spelling, and no line can sit in a file without being signed.
func (s section) matches(encoded []byte) error {
	want := strings.Split(strings.TrimSuffix(string(encoded), "\n"), "\n")
	for i, l := range s {
		if i == len(want) || l.text != want[i] {
			return fmt.Errorf("line %d, %.60q, is out of place or was edited, or a line before it is missing: get a fresh copy", l.number, l.text)
		}
	}
	if len(s) < len(want) {
		return fmt.Errorf("the text ends early, at line %d: get a fresh copy", s[len(s)-1].number)
	}
	return nil
}

func (l *line) fail(err error) {
	if l.err == nil {
		l.err = err
	}
}

func (l *line) word() string {
	word, rest, _ := strings.Cut(l.rest, " ")
	l.rest = strings.TrimLeft(rest, " ")
	return word
}

func (l *line) remainder() string {
	rest := l.rest
	l.rest = ""
	return rest
}

// take reads the next word with parse.
func take[T any](l *line, parse func(string) (T, error)) T {
	v, err := parse(l.word())
	l.fail(err)
	return v
}

func (l *line) uint() uint64          { return take(l, checkpoint.ParseSize) }
func (l *line) hash() Hash            { return take(l, entry.ParseHash) }
func (l *line) root() checkpoint.Hash { return take(l, checkpoint.ParseHash) }
func (l *line) key() sig.PublicKey    { return take(l, sig.ParsePublicKey) }

func (l *line) tree() checkpoint.Tree { return checkpoint.Tree{Size: l.uint(), Root: l.root()} }

func (l *line) signature() (s sig.Signature) {
	l.fail(s.UnmarshalText([]byte(l.word())))
	return s
}

// note reads a signed note in base64.
func (l *line) note() *checkpoint.Signed {
	note, err := checkpoint.Parse(take(l, base64.StdEncoding.DecodeString))
	l.fail(err)
	return note
}

func (l *line) quoted() string {
	s, err := strconv.Unquote(l.remainder())
	l.fail(err)
	return s
}

func (l *line) json(into any) {
	value := l.remainder()
	if strings.Count(value, ",") > maxJSONValues || strings.Count(value, "{") > maxJSONObjects {
		l.fail(fmt.Errorf("it is over the limit of %d values or %d objects", maxJSONValues, maxJSONObjects))
		return
	}
	l.fail(json.Unmarshal([]byte(value), into))
}

// A text builds a section.
type text struct{ bytes.Buffer }

func (t *text) line(format string, args ...any) {
	fmt.Fprintf(t, format, args...)
	t.WriteByte('\n')
}

// json writes a value that package entry or rules defines. One that cannot be
// encoded leaves a line that no reader accepts.
func (t *text) json(keyword string, value any) {
	encoded, _ := json.Marshal(value)
	t.line("%s %s", keyword, encoded)
}
