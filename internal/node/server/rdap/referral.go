package rdap

import (
	"fmt"
	"net/http"

	"meridian.example/cadastre/number"
)

// refer answers for numbers that have left for another registry (RFC 7480, 5.2). The
// redirect is not a permanent one, which a client would go on following after the numbers came back.
func (w *writer) refer(numbers number.Range, path, registry, base string) (int, string) {
	say := fmt.Sprintf("%s has left for another registry: %s.", numbers, registry)
	if base == "" {
		return http.StatusNotFound, say
	}
	w.location = base + path
	return http.StatusFound, say + "\nAsk " + w.location
}
