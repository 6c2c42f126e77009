package console

import (
	"bufio"
	"io"
	"os"
	"strings"
	"sync"
	"time"
)

// A keyboard gives one line for each question.
type keyboard interface {
	// nextLine's channel is closed if the input ends. stop may be called more than once.
	nextLine() (line <-chan string, stop func(), _ error)
}

func newKeyboard(in io.Reader) keyboard {
	if file := asTerminal(in); file != nil {
		return terminalKeys{file}
	}
	return &scriptKeys{in: in, lines: make(chan string)}
}

// scriptKeys are a pipe or a file, whose lines are meant for the questions in their order.
type scriptKeys struct {
	in    io.Reader
	lines chan string
	begin sync.Once
}

func (k *scriptKeys) nextLine() (<-chan string, func(), error) {
	k.begin.Do(func() {
		go func() {
			defer close(k.lines)
			for lines := bufio.NewScanner(k.in); lines.Scan(); {
				k.lines <- strings.TrimSpace(strings.TrimPrefix(lines.Text(), "\ufeff"))
			}
		}()
	})
	return k.lines, func() {}, nil
}

// terminalKeys are read only while a question is open. A read that outlasted its question would hold a line for the next.
type terminalKeys struct{ file *os.File }

const (
	// lookForStop is how long the end of a question may wait for its reader.
	lookForStop = 20 * time.Millisecond
	longestLine = 4096 // that a terminal gives
)

func (k terminalKeys) nextLine() (<-chan string, func(), error) {
	if err := discardTyped(k.file.Fd()); err != nil {
		return nil, nil, err
	}
	line, stop := make(chan string, 1), make(chan struct{})
	var reading sync.WaitGroup
	reading.Go(func() {
		for typing := newLineReader(k.file); ; {
			switch typed, ended, err := typing.poll(); {
			case err != nil:
				close(line)
				return
			case ended:
				line <- strings.TrimSpace(typed)
				return
			}
			select {
			case <-stop:
				return
			default:
			}
		}
	})
	return line, sync.OnceFunc(func() {
		close(stop)
		reading.Wait()
	}), nil
}
