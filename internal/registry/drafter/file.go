package drafter

import (
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
)

// ParseFile reads a draft that was passed on: one change, or a bundle.
func ParseFile(file []byte) (b client.Bundle, isBundle bool, err error) {
	if client.IsBundle(file) {
		b, err = client.ParseBundle(file)
		return b, !b.IsOneList(), err
	}
	if len(file) > api.MaxRequest {
		return nil, false, fmt.Errorf("it is no bundle, and is larger than the limit of %d MiB for one change", api.MaxRequest>>20)
	}
	change, err := client.ParseChange(file)
	return client.Bundle{change}, false, err
}
