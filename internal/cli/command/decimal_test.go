package command

import (
	"os"
	"testing"

	"github.com/spf13/cobra"
)

func TestALeadingZeroIsNotOctal(t *testing.T) {
	defer func(args []string) { os.Args = args }(os.Args)
	for text, want := range map[string]int{"024": 24, "-009": -9, "0": 0, "00": 0, "100": 100} {
		var got int
		p := Program{Name: "test"}
		p.Register(func() *cobra.Command {
			add := &cobra.Command{Use: "add", Run: func(*cobra.Command, []string) {}}
			add.Flags().IntVar(&got, "length", 1, "")
			return Group("route", "", add)
		})
		os.Args = []string{"test", "route", "add", "--length=" + text}
		if status := p.Main(); status != 0 || got != want {
			t.Errorf("%s is read as %d, with status %d", text, got, status)
		}
	}
}
