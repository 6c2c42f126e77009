package command

// UnfinishedStatus is the exit status of a command that found nothing wrong, and left part of its work undone.
const UnfinishedStatus = 6

// Unfinished is the error of such a command. It says what is left, and how to finish that.
type Unfinished string

func (u Unfinished) Error() string { return "NOT FINISHED: " + string(u) }

// ExitCode is UnfinishedStatus.
func (Unfinished) ExitCode() int { return UnfinishedStatus }
