package whois

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/trust"
)

// clientWarning is what Debian's client prints of a server that it does not know.
const clientWarning = "Warning: RIPE flags used with a traditional server."

// Is reports whether file claims to hold WHOIS answers.
func Is(file []byte) bool {
	file = bytes.TrimPrefix(file, []byte("\ufeff"))
	return bytes.HasPrefix(file, []byte(banner)) || bytes.Contains(file, []byte("\n"+banner)) || bytes.Contains(file, []byte("\n"+proofPrefix))
}

// Verify checks a saved answer, or several in a row. Line ends and trailing
// blanks may have changed, and nothing else.
func Verify(chain *trust.Chain, file []byte) ([]reading.Proven, error) {
	if err := reading.CheckVisible(file); err != nil {
		return nil, fmt.Errorf("the WHOIS answer: %w", err)
	}
	lines := cleanLines(bytes.TrimPrefix(file, []byte("\ufeff")))
	var proven []reading.Proven
	for at := 0; at < len(lines); {
		if lines[at] == "" || lines[at] == clientWarning {
			at++
			continue
		}
		p, length, err := verifyAt(chain, lines, at)
		if err != nil {
			return nil, fmt.Errorf("the WHOIS answer at line %d: %w", at+1, err)
		}
		proven, at = append(proven, p), at+length
	}
	if len(proven) == 0 {
		return nil, errors.New("the file holds no WHOIS answer")
	}
	return proven, nil
}

// verifyAt checks the answer that starts at a line, and returns how many lines it has.
func verifyAt(chain *trust.Chain, lines []string, at int) (_ reading.Proven, length int, err error) {
	head, proof, length := firstProof(lines[at:])
	r, err := reading.Open(chain, head, proof)
	if err != nil {
		return reading.Proven{}, 0, err
	}
	saved, written := lines[at:][:length], cleanLines(bytes.TrimSpace(appendAnswer(nil, r, parse(r.Request))))
	var altered error
	if !slices.Equal(saved, written) {
		same := 0
		for same < min(len(saved), len(written)) && saved[same] == written[same] {
			same++
		}
		altered = fmt.Errorf("by its proof, line %d should be %.100q", at+same+1, append(written, "")[same])
	}
	p, err := r.Judge(chain, altered)
	return p, length, err
}

func cleanLines(text []byte) (lines []string) {
	for line := range strings.Lines(string(text)) {
		lines = append(lines, strings.TrimRight(line, " \t\r\n"))
	}
	return lines
}

// firstProof returns the two parts of the first proof in lines, and how many lines there are up to its end.
func firstProof(lines []string) (head, proof string, length int) {
	var heads, proofs []string
	for _, line := range lines {
		if text, ok := strings.CutPrefix(line, proofPrefix); ok {
			proofs = append(proofs, text)
		} else if len(proofs) > 0 {
			break
		} else if text, ok := strings.CutPrefix(line, headPrefix); ok {
			heads = append(heads, text)
		}
		length++
	}
	return strings.Join(heads, ""), strings.Join(proofs, ""), length
}
