package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/rehearsal"
	"meridian.example/cadastre/internal/incident/findings"
)

// These commands let a person recover a generated history without seeing what was planted in it.

func init() {
	register(stageCommand)
	register(askCommand)
	register(gradeCommand)
}

func addHistoryFlag(cmd *cobra.Command, dir *history.Dir) {
	cmd.Flags().StringVar((*string)(dir), "dir", "", "the `directory` of a generated history")
	command.Require(cmd, "dir")
}

func stageCommand() *cobra.Command {
	var options rehearsal.Options
	cmd := &cobra.Command{
		Use: "stage --dir DIR", Short: "Run a generated history's witnesses and mirrors until interrupted, for a recovery by hand", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.Log = progress.New(cmd.ErrOrStderr())
			return rehearsal.ByHand(cmd.Context(), options, func(scene rehearsal.Scene) error {
				err := output(cmd, scene, func(w io.Writer) {
					fmt.Fprintf(w, "The witnesses and mirrors are up, as the intruder left them. No replica runs. Interrupt this command to stop them.\n"+
						"Trust file:\n  %s\nCopies of the log:\n  %s\nTrustees' keys:\n  %s\nNext: cadastre audit --trust %[1]s --dir audit\n",
						scene.Trust, strings.Join(scene.Sources, "\n  "), strings.Join(scene.TrusteeKeys, "\n  "))
				})
				if err == nil {
					<-cmd.Context().Done()
				}
				return err
			})
		},
	}
	addHistoryFlag(cmd, &options.Dir)
	return cmd
}

func askCommand() *cobra.Command {
	var dir history.Dir
	var questions, out string
	cmd := &cobra.Command{
		Use: "ask --dir DIR --out ANSWERS [HOLDER]...", Short: "Ask a generated history's members, who answer with their signed disputes",
		RunE: func(cmd *cobra.Command, names []string) error {
			listed, err := readAsked(questions)
			if err != nil {
				return err
			}
			if names = append(names, listed...); len(names) == 0 {
				return errors.New("nobody is asked: give handles, POOL for the registrar, or --questions with a line for each")
			}
			files, err := writeAnswers(dir, names, out)
			if err != nil {
				return err
			}
			return output(cmd, map[string]any{"asked": len(names), "answers": files}, func(w io.Writer) {
				fmt.Fprintf(w, "%d of the %d who were asked answered, in %s.\n", len(files), len(names), out)
			})
		},
	}
	addHistoryFlag(cmd, &dir)
	cmd.Flags().StringVar(&questions, "questions", "", "also ask the holders in this `file`, which cadastre explain leads: writes")
	cmd.Flags().StringVar(&out, "out", "", "write the answers to this `directory`")
	command.Require(cmd, "out")
	return cmd
}

// readAsked returns the first word of each line.
func readAsked(path string) (names []string, _ error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	for line := range strings.Lines(strings.TrimPrefix(string(text), "\ufeff")) {
		if words := strings.Fields(line); len(words) > 0 {
			names = append(names, words[0])
		}
	}
	return names, err
}

func writeAnswers(dir history.Dir, names []string, out string) (files []string, _ error) {
	expected, err := dir.Expected()
	if err != nil {
		return nil, err
	}
	cast, err := expected.Cast()
	if err := errors.Join(err, os.MkdirAll(out, 0o755)); err != nil {
		return nil, err
	}
	for _, name := range names {
		if handle, answer := cast.Answer(name); answer != nil {
			files = append(files, filepath.Join(out, handle+".dispute"))
			err = errors.Join(err, os.WriteFile(files[len(files)-1], answer.Marshal(), 0o644))
		}
	}
	return files, err
}

func gradeCommand() *cobra.Command {
	var dir history.Dir
	var audit string
	cmd := &cobra.Command{
		Use: "grade --dir DIR --audit DIR", Short: "Count where an audit's findings differ from what was planted, without saying which entries do", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			expected, badHistory := dir.Expected()
			found, badAudit := findings.Read(audit)
			if err := errors.Join(badHistory, badAudit); err != nil {
				return err
			}
			grade := expected.Grade(found.Verdicts())
			err := output(cmd, grade, func(w io.Writer) {
				fmt.Fprintf(w, "%d changes stand that should fall, and %d fall that should stand. %d fall on other grounds than were planted, which does no harm.\n",
					grade.Missed, grade.Wronged, grade.OtherGrounds)
			})
			if err == nil && grade.Missed+grade.Wronged > 0 {
				return errors.New("the ruling is not right yet")
			}
			return err
		},
	}
	addHistoryFlag(cmd, &dir)
	cmd.Flags().StringVar(&audit, "audit", "", "the audit's `directory`")
	command.Require(cmd, "audit")
	return cmd
}
