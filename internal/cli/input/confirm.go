package input

import (
	"bufio"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

func AskToSign(cmd *cobra.Command, word string) error {
	fmt.Fprintf(cmd.ErrOrStderr(), "\nType %s to sign: ", word)
	// The read runs apart, so that an interrupt ends the wait.
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		typed <- strings.TrimSpace(line)
	}()
	select {
	case line := <-typed:
		if strings.EqualFold(line, word) {
			return nil
		}
	case <-cmd.Context().Done():
	}
	return fmt.Errorf("nothing was signed, since the answer was not %s; a script can give --yes", word)
}
