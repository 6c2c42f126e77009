package whois

import (
	"bytes"
	"errors"
	"fmt"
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
	lines := cleanLines(bytes.TrimPrefix(file, []byte("\ufeff")))
	var proven []reading.Proven
	for at := 0; at < len(lines); {
		if lines[at] == "" || lines[at] == clientWarning {
			at++
			continue
		}
		r, err := openProof(chain, lines[at:])
		if err != nil {
			return nil, fmt.Errorf("the WHOIS answer at line %d: %w", at+1, err)
		}
		text := textOf(r)
		written := appendProof(text, r)
		if err := r.Err(); err != nil {
			return nil, fmt.Errorf("the proof of the WHOIS answer at line %d fails: %w", at+1, err)
		}
		for _, want := range cleanLines(bytes.TrimSpace(written)) {
			if at == len(lines) || lines[at] != want {
				return nil, fmt.Errorf("the WHOIS answer was altered: by its proof, line %d should be %.100q", at+1, want)
			}
			at++
		}
		r.DisclaimDifference(text, textOf)
		proven = append(proven, r.Proven(chain))
	}
	if len(proven) == 0 {
		return nil, errors.New("the file holds no WHOIS answer")
	}
	return proven, nil
}

func textOf(r *reading.Reading) []byte { return appendText(nil, r, parseAs(r.Version, r.Request)) }

func cleanLines(text []byte) (lines []string) {
	for line := range strings.Lines(string(text)) {
		lines = append(lines, strings.TrimRight(line, " \t\r\n"))
	}
	return lines
}

// openProof opens the first proof in lines.
func openProof(chain *trust.Chain, lines []string) (*reading.Reading, error) {
	var head, proof strings.Builder
	for _, line := range lines {
		if text, ok := strings.CutPrefix(line, proofPrefix); ok {
			proof.WriteString(text)
		} else if proof.Len() > 0 {
			break
		} else if text, ok := strings.CutPrefix(line, headPrefix); ok {
			head.WriteString(text)
		}
	}
	return reading.Open(chain, head.String(), proof.String())
}
