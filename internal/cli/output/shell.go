package output

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// QuoteWord makes text one word for a POSIX shell.
func QuoteWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

func CommandLine(words ...string) string {
	line := "cadastre"
	for _, word := range words {
		line += " " + QuoteWord(word)
	}
	return line
}

// SameCommand is the command that is running, without some flags.
func SameCommand(cmd *cobra.Command, without ...string) string {
	words := []string{cmd.Name()}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		list, repeats := flag.Value.(pflag.SliceValue)
		switch {
		case slices.Contains(without, flag.Name):
		case repeats:
			for _, value := range list.GetSlice() {
				words = append(words, "--"+flag.Name, value)
			}
		case flag.Value.Type() != "bool":
			words = append(words, "--"+flag.Name, flag.Value.String())
		case flag.Value.String() == "true":
			words = append(words, "--"+flag.Name)
		}
	})
	return CommandLine(words...)
}
