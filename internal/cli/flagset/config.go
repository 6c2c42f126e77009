package flagset

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian.example/cadastre/internal/base/wordfile"
)

const (
	configFlag = "config"
	// AddsToConfig annotates a repeatable flag whose values join those of the file, and do not replace them.
	AddsToConfig = "adds-to-config"
)

// AddConfig gives a server --config, a file with a line for each flag.
func AddConfig(cmd *cobra.Command) {
	path := cmd.Flags().String(configFlag, "", "a `file` of settings: on each line, a flag's name and its value. Its paths are relative to it, and a flag wins over it")
	next := cmd.PreRunE
	cmd.PreRunE = func(cmd *cobra.Command, args []string) (err error) { // Cobra looks for the required flags afterwards.
		if cmd.Flags().Changed(configFlag) {
			err = ReadConfig(cmd.LocalFlags(), *path)
		}
		if err != nil || next == nil {
			return err
		}
		return next(cmd, args)
	}
}

// ReadConfig sets the flags that the command line did not.
func ReadConfig(flags *pflag.FlagSet, path string) error {
	var names []string
	given := map[string]bool{}
	flags.VisitAll(func(f *pflag.Flag) {
		if given[f.Name] = f.Changed && f.Annotations[AddsToConfig] == nil; f.Name != configFlag && f.Name != "help" {
			names = append(names, f.Name)
		}
	})
	seen := map[string]bool{}
	return wordfile.Read(path, func(name string, words []string) error {
		if !slices.Contains(names, name) {
			return fmt.Errorf("unknown setting %.40q: use %s", name, strings.Join(names, ", "))
		}
		f, value := flags.Lookup(name), strings.Join(words, " ")
		if value == "" {
			value = f.NoOptDefVal // A switch needs none.
		}
		kind := f.Value.Type()
		if value == "" || seen[name] && kind != "stringArray" && kind != "stringToString" {
			return fmt.Errorf("give %s once, with a value", name)
		}
		if seen[name] = true; given[name] {
			return nil
		}
		takes, _ := pflag.UnquoteUsage(f)
		isPath := (takes == "file" || takes == "directory") && !strings.Contains(value, "://")
		if err := checkLiteral(name, value, isPath); err != nil {
			return err
		}
		if isPath && !filepath.IsAbs(value) {
			value = filepath.Join(filepath.Dir(path), value)
		}
		return flags.Set(name, value)
	})
}

// checkLiteral refuses the syntax of shells and of other formats. As part of a path,
// it would start a server on a new, empty directory.
func checkLiteral(name, value string, isPath bool) error {
	foreign := strings.IndexAny(value, `="'“‘~$`) == 0 || strings.HasSuffix(value, `\`) || strings.HasSuffix(value, ";") || strings.Contains(value, " --")
	if foreign || isPath && strings.ContainsAny(value, "$;\"“”`") {
		return fmt.Errorf("%s would be %.80q, letter for letter: write one setting on a line, with no quotes, =, ;, ~ or variable. A path that is really so named can be given as a flag", name, value)
	}
	return nil
}
