package flagset

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
)

// configured runs a made-up server on a file, and returns its settings, with DIR for the file's directory.
func configured(t testing.TB, file string, args ...string) (settings string, err error) {
	dir := t.TempDir()
	path := filepath.Join(dir, "server.conf")
	if err := os.WriteFile(path, []byte(file), 0o644); err != nil {
		t.Fatal(err)
	}
	cmd := &cobra.Command{SilenceUsage: true}
	flags := cmd.Flags()
	key, listen := flags.String("key", "", "a key `file`"), flags.String("listen", "", "an `address`")
	sources, logs := flags.StringArray("source", nil, "a `directory` or URL"), flags.StringArray("log", nil, "a `key`")
	limits, await, cores := flags.StringToString("limit", nil, "`NAME=VALUE`"), flags.Bool("await", false, "wait"), flags.Int("cores", 0, "how many")
	flags.Lookup("log").Annotations = map[string][]string{AddsToConfig: {}}
	command.Require(cmd, "key")
	AddConfig(cmd)
	cmd.Run = func(*cobra.Command, []string) {
		settings = fmt.Sprintln(*key, *listen, *sources, *logs, *limits, *await, *cores)
	}
	cmd.SetArgs(append([]string{"--config", path}, args...))
	cmd.SetErr(io.Discard)
	err = cmd.Execute()
	return strings.TrimSpace(strings.ReplaceAll(settings, dir, "DIR")), err
}

const everySetting = "\ufeffkey my key \r\n\r\nlisten :1 # mine\r\nsource a\nsource /b\nsource https://c.example/\nlog K origin\nlimit rate=1\nlimit idle=2s\nawait\ncores 4\n"

func TestAConfigFileIsRelativeToItselfAndYieldsToFlags(t *testing.T) {
	for args, want := range map[string]string{
		"": "DIR/my key :1 [DIR/a /b https://c.example/] [K origin] map[idle:2s rate:1] true 4",
		"--key k --source d --log L --await=false": "k :1 [d] [L K origin] map[idle:2s rate:1] false 4",
	} {
		if got, err := configured(t, everySetting, strings.Fields(args)...); err != nil || got != want {
			t.Errorf("with %q: %s, %v", args, got, err)
		}
	}
}

func TestAFaultInAConfigFileIsNamedWithItsLine(t *testing.T) {
	for file, want := range map[string]string{
		"key a\nport 1\n":       `server.conf:2: unknown setting "port": use await, cores, key,`,
		"key a\nconfig other\n": "server.conf:2: unknown setting",
		"key a\nkey b\n":        "server.conf:2: give key once",
		"key\n":                 "server.conf:1: give key once, with a value",
		"key a\ncores many\n":   `server.conf:2: invalid argument "many"`,
		"key \"/a\"\n":          `server.conf:1: key would be "\"/a\"", letter for letter`,
		"key “/a”\n":            "letter for letter",
		"key = /a\n":            "letter for letter",
		"key ~/a\n":             "letter for letter",
		"key $HOME/a\n":         "letter for letter",
		"key /a/$NAME\n":        "letter for letter",
		"key /a ; mine\n":       "letter for letter",
		"key /a\\\n":            "letter for letter",
		"key /a;\n":             "letter for letter",
		"key /a \\\n":           "letter for letter",
		"key /a --cores 2\n":    "letter for letter",
		"listen :1\n":           `"key" not set`,
		"\xff\xfek\x00":         "not UTF-8",
	} {
		if _, err := configured(t, file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", file, err)
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add(everySetting)
	f.Fuzz(func(t *testing.T, file string) {
		if got, err := configured(t, file, "--key", "given"); err == nil && !strings.HasPrefix(got, "given ") {
			t.Errorf("the file won over a flag: %s", got)
		}
	})
}
