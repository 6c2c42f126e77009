package command

import (
	"os"
	"regexp"
	"runtime/debug"
	"testing"
)

func TestEveryKindOfBuildReportsTheRelease(t *testing.T) {
	const hash = "0123456789abcdef0123456789abcdef01234567"
	checkout := func(modified string) debug.BuildInfo {
		return debug.BuildInfo{Settings: []debug.BuildSetting{{Key: "vcs.revision", Value: hash}, {Key: "vcs.modified", Value: modified}}}
	}
	downloaded := func(version string) debug.BuildInfo { return debug.BuildInfo{Main: debug.Module{Version: version}} }
	for _, c := range []struct {
		info debug.BuildInfo
		want string
	}{
		{checkout("false"), " (commit 0123456789ab)"},
		{checkout("true"), " (commit 0123456789ab-dirty)"},
		{downloaded("v0.0.0-20270105120000-0123456789ab"), " (commit 0123456789ab)"},
		{downloaded("v" + release), ""},
		{downloaded("(devel)"), ""},
	} {
		if got := (version{release, commitOf(&c.info)}).String(); got != release+c.want {
			t.Errorf("%v reports %q", &c.info, got)
		}
	}
}

func TestChangelogStartsWithThisRelease(t *testing.T) {
	text, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	if newest := regexp.MustCompile(`(?m)^## (\d\S*)`).FindSubmatch(text); newest == nil || string(newest[1]) != release {
		t.Fatalf("the programs report %s, and the changelog starts with %q", release, newest)
	}
}
