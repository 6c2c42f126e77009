package workdir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"slices"
	"strconv"

	"meridian.example/cadastre/internal/replay"
)

// A flipped bit seldom makes JSON malformed. So each object that a directory keeps ends in an envelope: the keys "logic",
// with the replay.Logic that worked it out, and "checksum", with the CRC-32C of all that comes before that key.
// Other programs read the object as before. It names its own inputs, such as its epoch or its tree.

// The errors of Unwrap.
var (
	ErrDamaged  = errors.New("it is damaged, since its checksum is wrong")
	ErrOutdated = errors.New("another release wrote it")
	// ErrOtherLogic is the ErrOutdated of a file whose checksum is right.
	ErrOtherLogic = fmt.Errorf("%w", ErrOutdated)
)

const (
	objectEnd = "}\n"
	// envelopeRoom is how much of a file's end can hold an envelope, even one that has been indented.
	envelopeRoom = 96
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	envelope   = regexp.MustCompile(`(,?"logic":(\d+)),"checksum":"([0-9a-f]{8})"}\n?$`)
	// No one fault spoils both keys, so a file with neither is an earlier release's.
	envelopeKey = regexp.MustCompile(`"(logic|checksum)"`)
)

// Wrap returns an encoded object in its envelope, and a line end.
func Wrap(object []byte) []byte {
	var file bytes.Buffer
	_ = WriteWrapped(&file, func(w io.Writer) error { // a buffer takes everything
		_, err := w.Write(append(slices.Clip(object), '\n'))
		return err
	})
	return file.Bytes()
}

// WriteWrapped is Wrap for a long object, which write must follow with a line end.
func WriteWrapped(to io.Writer, write func(io.Writer) error) error {
	sum := crc32.New(castagnoli)
	body := &openEnded{to: io.MultiWriter(to, sum)}
	if err := write(body); err != nil {
		return err
	}
	logic := fmt.Sprintf(`,"logic":%d`, replay.Logic)
	if isEmpty := body.passed == len("{"); isEmpty {
		logic = logic[1:]
	}
	_, _ = io.WriteString(sum, logic) // a hash takes everything
	_, err := fmt.Fprintf(to, `%s,"checksum":"%08x"%s`, logic, sum.Sum32(), objectEnd)
	return err
}

// An openEnded writer passes on all but the objectEnd.
type openEnded struct {
	to     io.Writer
	held   []byte
	passed int
}

func (w *openEnded) Write(b []byte) (int, error) {
	w.held = append(w.held, b...)
	n, err := w.to.Write(w.held[:max(0, len(w.held)-len(objectEnd))])
	w.held, w.passed = append(w.held[:0], w.held[n:]...), w.passed+n
	return len(b), err
}

// Unwrap returns the object in a file, whose bytes it reuses. With ErrOutdated it returns the object too.
func Unwrap(file []byte) ([]byte, error) {
	tailOf := func(b []byte) []byte { return b[max(0, len(b)-envelopeRoom):] }
	if !envelopeKey.Match(tailOf(file)) {
		return file, ErrOutdated
	}
	// An editor may have laid the file out anew.
	if compact := new(bytes.Buffer); !envelope.Match(tailOf(file)) && json.Compact(compact, file) == nil {
		file = compact.Bytes()
	}
	found := envelope.FindSubmatch(tailOf(file))
	if found == nil {
		return nil, ErrDamaged
	}
	end := len(file) - len(found[0])
	if fmt.Sprintf("%08x", crc32.Checksum(file[:end+len(found[1])], castagnoli)) != string(found[3]) {
		return nil, ErrDamaged
	}
	var err error
	if string(found[2]) != strconv.Itoa(replay.Logic) {
		err = ErrOtherLogic
	}
	return append(file[:end], objectEnd...), err
}

// UnwrapLasting is Unwrap for what the log cannot give again, and so is taken from any release.
func UnwrapLasting(file []byte) ([]byte, error) {
	object, err := Unwrap(file)
	if errors.Is(err, ErrOutdated) {
		err = nil
	}
	return object, err
}
