package client

import (
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/bounded"
)

// longLists are the most hashes, links and ranges in a true reply. The results of 2,000
// changes have about 70,000 hashes in their own proofs, and twice that in those of verdicts.
var longLists = map[string]int{
	"proof":     1 << 17,
	"proofs":    1 << 18,
	"relied_on": 1 << 19,
	"skipped":   history.MaxReplyBytes / 32,
}

// decodeReply is json.Unmarshal, at a cost that a lying replica cannot multiply.
func decodeReply(body []byte, into any) error { return bounded.JSON(body, into, longLists) }
