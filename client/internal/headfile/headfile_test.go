package headfile

import "testing"

// Another process can show a head as soon as the file has its name, which is before the writer has taken that head in.
func TestAWriterDoesNotAnswerFromBeforeAHeadThatOthersCanRead(t *testing.T) {
	dir := t.TempDir()
	writer, reader := In(dir), In(dir)
	defer writer.Release()
	err := writer.Locked(t.Context(), func() error {
		if err := writer.Save("new head"); err != nil {
			return err
		}
		shown := false
		err := reader.Load(func([]byte) error { shown = true; return nil })
		if !shown || !writer.Changed() {
			t.Errorf("the reader is shown the head: %t; the writer's calls wait for it: %t", shown, writer.Changed())
		}
		return err
	})
	if err != nil || writer.Changed() {
		t.Errorf("afterwards the writer's calls still wait (%t), or it failed: %v", writer.Changed(), err)
	}
}
