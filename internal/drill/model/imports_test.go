package model

import (
	"go/build"
	"strings"
	"testing"
)

func TestTheModelBorrowsNothingFromTheProduct(t *testing.T) {
	pkg, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range pkg.Imports {
		if strings.HasPrefix(path, "meridian.example/") {
			t.Errorf("the model imports %s, so it could share that package's mistakes", path)
		}
	}
}
