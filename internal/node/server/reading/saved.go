package reading

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// Whoever holds an answer can put it into an older wording, for what that leaves out or gets wrong. So an
// old answer is proven only if its proof gives the same text in the newest, and no old wording is ever written.

// A savedProof is the second part of the proof that a verifier was given.
type savedProof struct {
	whole []byte
	// parts is the end of whole, where each part follows its length. unread is the end of parts.
	parts, unread []byte
	// searchBytes is how much more of an old proof may be tried in vain, so that a hostile file takes no long time.
	searchBytes int
}

// searchPasses is how often an old proof may be read through in search of parts.
const searchPasses = 8

// tryBytes is what a try costs besides its part's bytes, since even an empty part takes time to refuse.
const tryBytes = 128

func newSavedProof(whole, parts []byte) *savedProof {
	return &savedProof{whole: whole, parts: parts, unread: parts, searchBytes: searchPasses * len(parts)}
}

func (p *savedProof) isOld() bool { return p.whole[0] < Wording }

// take returns a part that fits, or nil. In the newest wording that must be the next.
// An old wording may have asked other queries too, and in another order.
func (p *savedProof) take(fits func(part []byte) bool) []byte {
	for tried := 0; tried < len(p.parts) && p.searchBytes > 0; {
		if len(p.unread) == 0 && p.isOld() {
			p.unread = p.parts
		}
		part, rest, ok := cutPart(p.unread)
		if p.unread = rest; ok && fits(part) {
			return part
		}
		if !p.isOld() {
			break
		}
		tried += 4 + len(part)
		p.searchBytes -= tryBytes + len(part)
	}
	return nil
}

func cutPart(parts []byte) (part, rest []byte, ok bool) {
	if len(parts) < 4 || uint64(binary.BigEndian.Uint32(parts)) > uint64(len(parts)-4) {
		return nil, nil, false
	}
	end := 4 + int(binary.BigEndian.Uint32(parts))
	return parts[4:end], parts[end:], true
}

// Open starts a verifier's reading from the two parts of a proof, in base64. The verifier
// must compare the proof that it writes too, since Err does not report parts that were not used.
func Open(chain *trust.Chain, head, proof string) (*Reading, error) {
	r := new(Reading)
	var err error
	if r.Head, r.root, err = openHead(chain, head); err != nil {
		return nil, err
	}
	version, b, err := decode(proof, Wording)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(b)
	r.Request = string(in.Bytes())
	parts := in.Take(uint64(in.Len()))
	isWhole := in.Finish() == nil
	for rest := parts; isWhole && len(rest) > 0; {
		_, rest, isWhole = cutPart(rest)
	}
	if !isWhole {
		return nil, errDamaged
	}
	r.saved = newSavedProof(append([]byte{version}, b...), parts)
	r.proof = codec.AppendBytes([]byte{Wording}, r.Request)
	return r, nil
}

var errDamaged = errors.New("its proof is missing or damaged; save the whole answer as it came")

// decode splits a part of a proof into its version and the rest.
func decode(text string, newest byte) (version byte, rest []byte, err error) {
	b, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(b) == 0 {
		return 0, nil, errDamaged
	}
	if b[0] == 0 || b[0] > newest {
		return 0, nil, fmt.Errorf("its proof has version %d, and this program reads up to %d; use a newer cadastre", b[0], newest)
	}
	return b[0], b[1:], nil
}

// IsOld reports whether a verifier was given an answer in an earlier wording.
func (r *Reading) IsOld() bool { return r.saved != nil && r.saved.isOld() }

// Proven is what a saved answer was found to prove.
type Proven struct {
	Registry   string `json:"registry"`
	Checkpoint string `json:"checkpoint"`
	Cosigned   string `json:"cosigned"`
	Request    string `json:"request"`
	// LaterRecovery is the epoch of a later recovery that the verifier knows of, or 0.
	LaterRecovery uint64 `json:"later_recovery,omitempty"`
	// Warning is set if the answer proves that its epoch was fenced.
	Warning string `json:"warning,omitempty"`
	// Alarm is set if the follower that gave the answer said that it was held at an alarm.
	Alarm string `json:"unproven_alarm,omitempty"`
	// Unproven is set if the answer is in an old wording, and its proof gives other text in the newest, or none.
	// Only its checkpoint is then proven: the text may have been altered.
	Unproven string `json:"unproven,omitempty"`
	// Epoch is Checkpoint's, and Answers are what the answer was written from.
	Epoch   uint64          `json:"-"`
	Answers []*state.Answer `json:"-"`
}

// Judge ends a verifier's reading. altered says how the saved answer differs from the one that was written again, or is nil.
func (r *Reading) Judge(chain *trust.Chain, altered error) (Proven, error) {
	p := Proven{Registry: r.Registry, Checkpoint: r.Checkpoint, Cosigned: r.Cosigned, Request: r.Request, Warning: r.Warning, Alarm: r.Alarm}
	switch {
	case r.err == nil && altered == nil:
	case r.IsOld():
		p.Unproven = "any of its text"
	case r.err != nil:
		return Proven{}, fmt.Errorf("its proof fails: %w", r.err)
	default:
		return Proven{}, fmt.Errorf("it was altered: %w", altered)
	}
	n, _ := checkpoint.ParseNumber(r.Checkpoint) // newHead wrote it
	p.Epoch, p.Answers = n.Epoch, r.verified
	for _, record := range chain.Records(n.Epoch) {
		if record.Kind == trust.Recovery {
			p.LaterRecovery = record.Epoch
		}
	}
	return p, nil
}

// CheckVisible refuses a saved answer with a carriage return inside a line. A terminal would write what follows it over the proven text.
func CheckVisible(file []byte) error {
	number := 0
	for line := range bytes.Lines(file) {
		if number++; bytes.ContainsRune(bytes.TrimLeft(bytes.TrimRight(line, "\r\n"), " \t\r"), '\r') {
			return fmt.Errorf("line %d has a carriage return before its end, which can hide its text: save the answer again, with LF or CRLF", number)
		}
	}
	return nil
}
