package transport

import (
	"fmt"
	"net/http"
	"strings"
	"unicode"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/bounded"
)

// longLists are the most hashes, links and ranges in a true reply. The results of 2,000
// changes have about 70,000 hashes in their own proofs, and twice that in those of verdicts.
var longLists = map[string]int{
	"proof":     1 << 17,
	"proofs":    1 << 18,
	"relied_on": 1 << 19,
	"skipped":   history.MaxReplyBytes / 32,
}

// DecodeReply is json.Unmarshal, at a cost that a lying replica cannot multiply.
func DecodeReply(body []byte, into any) error { return bounded.JSON(body, into, longLists) }

// A statusError is a refusal that is not in the API's form, as of a proxy or for a tile.
type statusError int

func (e statusError) Error() string { return fmt.Sprintf("HTTP status %d", int(e)) }

// readReply passes a good reply's body to use, and makes any other an error.
func readReply(status int, body []byte, use func([]byte) error) error {
	if status == http.StatusOK {
		return use(body)
	}
	var reply api.Error
	// A proxy's error may have the same shape, and says nothing of what the replica did.
	if DecodeReply(body, &reply) != nil || reply.Status() != status {
		return statusError(status)
	}
	reply.Message = Printable(reply.Message)
	return &reply
}

// Printable keeps a node's unproven words short and off a terminal's controls.
func Printable(text string) string {
	const limit = 1000
	return strings.Map(func(r rune) rune {
		if !unicode.IsGraphic(r) {
			return ' '
		}
		return r
	}, text[:min(len(text), limit)])
}
