package cli

import (
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/settle"
)

// cutFlag is --cut-at. It leaves the tree nil unless it is given.
type cutFlag struct{ tree **checkpoint.Tree }

func (f cutFlag) Set(text string) error {
	tree, err := settle.ParseCut(text)
	*f.tree = &tree
	return err
}

func (f cutFlag) String() string {
	if *f.tree == nil {
		return ""
	}
	return settle.CutName(**f.tree)
}

func (cutFlag) Type() string { return "SIZE:ROOT" }
