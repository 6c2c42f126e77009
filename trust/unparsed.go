package trust

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
)

// ErrGap means that a statement cannot be checked without an earlier record.
var ErrGap = errors.New("the record of an earlier epoch is missing")

// ParseBundle reads a bundle that anyone may have sent. Parsing a statement takes
// several times its size, so each is parsed only once its text is known to be signed:
// by the trustees that c, or an earlier record in the bundle, names for it.
//
// The statements must still go through Extend and CheckFence. With an error, it
// returns those before the bad one.
func (c *Chain) ParseBundle(file []byte) (Bundle, error) {
	var b Bundle
	if err := checkFileSize(file); err != nil {
		return b, err
	}
	for len(file) > 0 {
		next, err := scanStatement(file)
		if err != nil || next.header == "" {
			return b, err
		}
		if err := c.screen(b, next); err != nil {
			return b, err
		}
		one, err := ParseBundle(file[:next.length])
		if err != nil {
			return b, err
		}
		b.Records, b.Fence = append(b.Records, one.Records...), one.Fence
		file = file[next.length:]
	}
	return b, nil
}

// An unparsed statement is what one pass over its text shows, in constant memory.
type unparsed struct {
	header     string // empty if there are only comments
	length     int
	epoch      uint64
	digest     Hash
	signatures Approvals
}

// scanStatement reads the first section of file. A statement has one spelling, so
// its digest is that of its lines other than the signatures.
func scanStatement(file []byte) (unparsed, error) {
	const longestRead = 256 // bytes in a line that gives an epoch or a signature
	s := unparsed{length: len(file)}
	body, newline := sha256.New(), []byte{'\n'}
	for raw := range rawLines(file) {
		header, err := raw.isHeader(s.header == "")
		if err != nil {
			return s, err
		}
		if header && s.header != "" {
			s.length = raw.offset
			break
		}
		if header {
			s.header = kindOf(string(raw.text))
		}
		keyword, rest, _ := bytes.Cut(raw.text, []byte(" "))
		var l line
		switch {
		case len(raw.text) > longestRead:
		case string(keyword) == "epoch" && s.epoch == 0:
			l.rest = string(rest)
			s.epoch = l.uint()
		case string(keyword) == "signature":
			l.rest = string(rest)
			s.signatures.read(&l)
		}
		if l.err != nil {
			return s, fmt.Errorf("line %d of a statement, %.60q: %w", raw.number, raw.text, l.err)
		}
		if string(keyword) != "signature" {
			body.Write(raw.text)
			body.Write(newline)
		}
	}
	body.Sum(s.digest[:0])
	return s, nil
}

// screen checks that s may follow the statements in b, and that it is signed.
func (c *Chain) screen(b Bundle, s unparsed) error {
	var last *Record
	if len(b.Records) > 0 {
		last = b.Records[len(b.Records)-1]
	}
	signedIn := s.epoch
	switch {
	case b.Fence != nil || s.header != recordHeader && s.header != fenceHeader:
		return fmt.Errorf("a %q section does not belong here", s.header)
	case s.epoch == 0:
		return errors.New("a statement names no epoch")
	case s.header == fenceHeader:
	case last != nil && s.epoch <= last.Epoch:
		return fmt.Errorf("the record of epoch %d comes after that of epoch %d: send them oldest first", s.epoch, last.Epoch)
	case c.Epoch(s.epoch) != nil && c.Epoch(s.epoch).Digest == s.digest:
		return nil
	case s.epoch == 1:
		return fmt.Errorf("%w: this is the founding of another registry, so check the trust file", ErrOtherRecord)
	default:
		signedIn--
	}
	var config *Config
	if e := c.Epoch(signedIn); e != nil {
		config = &e.Config
	} else if last != nil && last.Epoch == signedIn {
		config = &last.Config
	} else {
		return fmt.Errorf("%w: that of epoch %d", ErrGap, signedIn)
	}
	if err := config.approved(s.digest, s.signatures); err != nil {
		return fmt.Errorf("the statement for epoch %d: %w", s.epoch, err)
	}
	return nil
}
