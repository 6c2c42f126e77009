package output

import (
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// QuoteWord makes text one word for this system's shell.
func QuoteWord(text string) string {
	if runtime.GOOS == "windows" {
		return quoteForWindows(text)
	}
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

var (
	plainWord        = regexp.MustCompile(`^[\w@%+=:,./-]+$`)
	plainWindowsWord = regexp.MustCompile(`^(--[\w-]+|[\w./\\][\w@+=:./\\-]*)$`)
	// Within double quotes, PowerShell or cmd.exe would act on these. PowerShell takes curly quotes for straight ones.
	activeInDoubleQuotes = regexp.MustCompile("[$`%!\"“”„\r\n]|\\\\$")
	singleQuote          = regexp.MustCompile(`['‘’‚‛]`)
)

// quoteForWindows suits both PowerShell and cmd.exe where it can, and otherwise PowerShell.
func quoteForWindows(text string) string {
	switch {
	case plainWindowsWord.MatchString(text):
		return text
	case !activeInDoubleQuotes.MatchString(text):
		return `"` + text + `"`
	}
	return "'" + singleQuote.ReplaceAllString(text, "$0$0") + "'"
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
