package node

import (
	"fmt"

	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/node/operators"
)

// parseOperators reads the values of a node's --operator.
func parseOperators(texts []string) ([]operators.Grant, error) {
	grants, err := input.Each(texts, operators.Parse)
	if err != nil {
		return nil, fmt.Errorf("--operator: %w", err)
	}
	return grants, nil
}
