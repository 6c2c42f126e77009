package command

import (
	"runtime/debug"

	"golang.org/x/mod/module"
)

// release is in the source so that every kind of build knows it, with or without
// tags. The Makefile reads this line.
const release = "0.20.0"

// Release returns this program's version.
func Release() string { return release }

// commit is set by the Makefile, since a build may have VCS stamping turned off.
var commit string

type version struct {
	Release string `json:"version"`
	Commit  string `json:"commit,omitempty"`
}

func (v version) String() string {
	if v.Commit == "" {
		return v.Release
	}
	return v.Release + " (commit " + v.Commit + ")"
}

func thisVersion() version {
	if info, ok := debug.ReadBuildInfo(); ok && commit == "" {
		return version{release, commitOf(info)}
	}
	return version{release, commit}
}

// commitOf returns the commit that the go command recorded, or "".
func commitOf(info *debug.BuildInfo) string {
	// A module that was downloaded has no checkout, but its version may name a commit.
	revision, _ := module.PseudoVersionRev(info.Main.Version)
	var dirty string
	for _, s := range info.Settings {
		switch {
		case s.Key == "vcs.revision":
			revision = s.Value[:min(12, len(s.Value))]
		case s.Key == "vcs.modified" && s.Value == "true":
			dirty = "-dirty"
		}
	}
	return revision + dirty
}
