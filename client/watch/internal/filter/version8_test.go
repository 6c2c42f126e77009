package filter

import (
	"testing"

	"meridian.example/cadastre/internal/drill/model/modeltest"
)

func TestNoKeyCountsBeyondItsRangeInTheModelsHistories(t *testing.T) {
	flagsEveryTheft(t, modeltest.TangledWithRanges)
}
