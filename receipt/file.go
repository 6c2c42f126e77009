package receipt

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

const (
	header  = "c2sp.org/tlog-proof@v1"
	version = 1

	// MaxFileBytes is the largest receipt that Parse reads.
	MaxFileBytes = 64 << 20
)

type extra struct {
	Version    int             `json:"version"`
	Entry      []byte          `json:"entry"`
	Records    []*trust.Record `json:"records,omitempty"`
	Query      string          `json:"query,omitempty"`
	StateProof []byte          `json:"state_proof,omitempty"`
}

// Marshal returns r as a tlog-proof file.
func (r *Receipt) Marshal() []byte {
	data, err := json.Marshal(extra{Version: version, Entry: r.Entry, Records: r.Records, Query: r.Query, StateProof: r.StateProof})
	if err != nil {
		panic(err) // bytes, text and records always encode
	}
	b := fmt.Appendf(nil, "%s\nextra %s\nindex %d\n", header, base64.StdEncoding.EncodeToString(data), r.Index)
	for _, h := range r.Proof {
		b = fmt.Appendf(b, "%s\n", h)
	}
	return append(append(b, '\n'), r.Checkpoint.Bytes()...)
}

// Is reports whether file claims to be a receipt, of any version.
func Is(file []byte) bool {
	return bytes.HasPrefix(trimStart(file), []byte("c2sp.org/tlog-proof@"))
}

func trimStart(file []byte) []byte { return bytes.TrimLeft(file, "\ufeff \t\r\n") }

// Parse reads what Marshal writes, and checks no proof. Receipts get mailed
// and pasted, so line ends and trailing blanks are put right first.
func Parse(file []byte) (*Receipt, error) {
	if len(file) > MaxFileBytes {
		return nil, fmt.Errorf("a receipt has at most %d bytes", MaxFileBytes)
	}
	var clean strings.Builder
	for line := range bytes.Lines(bytes.TrimSpace(trimStart(file))) {
		clean.Write(bytes.TrimRight(line, " \t\r\n"))
		clean.WriteByte('\n')
	}
	top, note, _ := strings.Cut(clean.String(), "\n\n")
	lines := strings.Split(top, "\n")
	if lines[0] != header {
		return nil, fmt.Errorf("not a receipt that this program reads: it starts with %.40q, not %q", strings.TrimSpace(lines[0]), header)
	}
	if len(lines) < 3 || note == "" {
		return nil, errors.New("the receipt is cut short")
	}
	x, err := parseExtra(lines[1])
	if err != nil {
		return nil, fmt.Errorf("receipt, line 2: %w", err)
	}
	r := &Receipt{Entry: x.Entry, Records: x.Records, Query: x.Query, StateProof: x.StateProof}
	index, ok := strings.CutPrefix(lines[2], "index ")
	if r.Index, err = checkpoint.ParseSize(index); err != nil || !ok {
		return nil, fmt.Errorf("receipt, line 3: %.40q is not an index", lines[2])
	}
	for i, line := range lines[3:] {
		h, err := checkpoint.ParseHash(line)
		if err != nil {
			return nil, fmt.Errorf("receipt, line %d: %w", i+4, err)
		}
		r.Proof = append(r.Proof, h)
	}
	if r.Checkpoint, err = checkpoint.Parse([]byte(note)); err != nil {
		return nil, fmt.Errorf("the receipt's checkpoint: %w", err)
	}
	return r, nil
}

func parseExtra(line string) (x extra, err error) {
	text, ok := strings.CutPrefix(line, "extra ")
	if !ok {
		return x, errors.New("there is no extra line, so the proof does not say what it proves")
	}
	data, err := base64.StdEncoding.Strict().DecodeString(text) // tlog-proof: it must be canonical
	if err != nil {
		return x, err
	}
	if strings.Contains(text, "\r") { // which even a strict decoder skips
		return x, errors.New("its base64 has a carriage return")
	}
	if err := json.Unmarshal(data, &x); err != nil {
		return x, err
	}
	if x.Version != version {
		return x, fmt.Errorf("it has version %d, and this program reads only %d", x.Version, version)
	}
	if slices.Contains(x.Records, nil) {
		return x, errors.New("an epoch record is empty")
	}
	return x, nil
}
