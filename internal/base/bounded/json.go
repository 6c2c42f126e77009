package bounded

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// mostItems is how many items the ordinary lists of one reply may have together. The longest
// honest ones are the results of 2,000 changes, with two verdicts each, and 4,000 cosigners.
const mostItems = 1 << 15

// maxDepth is far beyond any reply, and bounds the memory of the count itself.
const maxDepth = 64

// JSON is json.Unmarshal for another machine's reply. Two bytes in a list can decode to over a
// hundred, so the items are counted first. long gives the limits for lists that may be longer
// than usual, by their keys. Each is for all the lists under that key, nested ones included.
func JSON(reply []byte, into any, long map[string]int) error {
	if err := countItems(reply, long); err != nil {
		return err
	}
	return json.Unmarshal(reply, into)
}

// countItems need not be right about malformed JSON, of which json.Unmarshal decodes nothing.
func countItems(reply []byte, long map[string]int) error {
	ordinary := mostItems
	room := map[string]*int{}
	for key, most := range long {
		room[key] = &most
	}
	var open []*int // the room left for each list that is open, or nil for an object
	var key []byte
	for i := 0; i < len(reply); i++ {
		switch reply[i] {
		case '"':
			end := endOfString(reply, i+1)
			key, i = reply[i+1:end], end
			continue
		case '{':
			open = append(open, nil)
		case '[':
			left := room[string(key)]
			if len(open) > 0 && open[len(open)-1] != nil {
				left = open[len(open)-1]
			} else if left == nil || len(open) == 0 {
				left = &ordinary
			}
			open = append(open, left)
		case ']', '}':
			open = open[:max(len(open)-1, 0)]
			continue
		case ',':
		default:
			continue
		}
		if len(open) > maxDepth {
			return fmt.Errorf("its reply is nested over %d deep", maxDepth)
		}
		if len(open) == 0 || open[len(open)-1] == nil {
			continue
		}
		left := open[len(open)-1]
		*left--
		if *left < 0 {
			return fmt.Errorf("its reply lists more than any true one does, by byte %d", i)
		}
	}
	return nil
}

// endOfString returns the place of the quote that ends a string, or the length of the reply.
func endOfString(reply []byte, i int) int {
	for {
		n := bytes.IndexByte(reply[i:], '"')
		if n < 0 {
			return len(reply)
		}
		text := reply[i : i+n]
		i += n
		if backslashes := len(text) - len(bytes.TrimRight(text, `\`)); backslashes%2 == 0 {
			return i
		}
		i++
	}
}
