package cluster

import (
	"fmt"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/findings"
)

// MarkedCut returns the cut that keeps every saved update, by the word of a recovery that was refused in dir.
func MarkedCut(dir string) (checkpoint.Tree, error) {
	findings, err := findings.Read(dir)
	if err != nil {
		return checkpoint.Tree{}, err
	}
	if findings.Refusal != nil {
		for _, cut := range findings.Refusal.Cuts {
			if cut.Marked {
				return cut.Tree, nil
			}
		}
	}
	return checkpoint.Tree{}, fmt.Errorf("the findings in %s have no refusal that marks a cut", dir)
}
