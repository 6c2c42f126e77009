package flagset

import (
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/settle"
)

// CutAt is --cut-at. It leaves the tree nil unless it is given.
type CutAt struct{ Tree **checkpoint.Tree }

func (f CutAt) Set(text string) error {
	tree, err := settle.ParseCut(text)
	*f.Tree = &tree
	return err
}

func (f CutAt) String() string {
	if *f.Tree == nil {
		return ""
	}
	return settle.CutName(**f.Tree)
}

func (CutAt) Type() string { return "SIZE:ROOT" }
