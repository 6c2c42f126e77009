package rdap

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/trust"
)

// Is reports whether file claims to be an RDAP response.
func Is(file []byte) bool { return bytes.Contains(file, []byte(`"rdapConformance"`)) }

// Verify checks a saved response. Its spacing and the order of its members may
// have changed, and nothing else.
func Verify(chain *trust.Chain, file []byte) ([]reading.Proven, error) {
	if err := reading.CheckVisible(file); err != nil {
		return nil, fmt.Errorf("the RDAP response: %w", err)
	}
	var saved, written map[string]any
	if err := codec.StrictJSON(file, &saved); err != nil {
		return nil, fmt.Errorf("the RDAP response is malformed (save its body alone, without HTTP headers): %w", err)
	}
	parts, _ := saved["cadastre0_proof"].(map[string]any)
	head, _ := parts["head"].(string)
	proof, _ := parts["answer"].(string)
	r, err := reading.Open(chain, head, proof)
	if err != nil {
		return nil, fmt.Errorf("the RDAP response: %w", err)
	}
	response, _, _ := appendResponse(nil, r)
	if err := codec.StrictJSON(response, &written); err != nil {
		return nil, err
	}
	var altered error
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(written)), slices.Sorted(maps.Keys(saved))) {
		if want, proven := written[name]; !proven || !reflect.DeepEqual(saved[name], want) {
			altered = fmt.Errorf("its member %.60q is not what the proof gives", name)
			break
		}
	}
	proven, err := r.Judge(chain, altered)
	if err != nil {
		return nil, fmt.Errorf("the RDAP response: %w", err)
	}
	proven.Request = strings.Replace(proven.Request, rootEnd, "", 1)
	return []reading.Proven{proven}, nil
}
