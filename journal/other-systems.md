# The trustees' and members' commands on Windows and macOS

## The problem

Trustees are volunteers with laptops, and only Linux was built. For Windows, three packages did not compile. Mending those would not have
been enough: the lock was a stub that refused, and Windows lets nobody rename, replace or remove a file that Go has open. The code does all
three, to a saved progress, to the client's head, and to every file that spills from memory.

No machine with either system was at hand. So each assumption was checked against the source of Go 1.26 and x/sys, and then under Wine 8.

## Files on Windows

All of this is in `internal/base/durable`, which already owned fsync and rename.

| Assumption | What Windows does | What is done |
|---|---|---|
| An open file can be renamed or removed | Only if all opened it with `FILE_SHARE_DELETE`, which `os.Open` leaves out | `durable` opens with it. Four copies of "create, then remove" became `CreateUnnamed`. |
| An open file can be replaced | Only on NTFS, and Go asks for that only in `os.Root.Rename` | That is tried first. After 2 s of refusals the old file is moved aside. |
| Nobody else has our files open | Virus scanners and other commands do, for a moment | Opening, renaming and removing try again for 2 s. |
| A folder goes with its files | Except on NTFS, an open file keeps its name and its folder | `RemoveAll` first moves each file out of the tree. |
| A folder can be synced | Only if it was opened for writing, so `SyncDir` would have ended the process | It is opened so. A share that cannot flush a folder is no failure. |
| Mode 0600 hides a key | The file inherits its folder's readers, who under `C:\` are all users | It is created with an access list of its own, so it is never readable meanwhile. |
| A full disk is `ENOSPC` | It has four other codes | `IsFull` knows them. |
| The head file's inode tells whether it changed | Holding it open would keep others from replacing it on exFAT | On Windows each call reads the file again. |

Moving aside takes two steps, and a crash between them leaves no file. That is why it is the last resort, and waits 2 s. Only a file that stays
open gets there, and those can all be computed again. Demanding NTFS was the other option. But a trustee needs 20 GB, outside disks are sold
with exFAT, and Wine 8 behaves as exFAT does, so nothing could have been tested.

### Locking a folder

`LockFileEx` takes files only. None of the losers was built.

| Option | Verdict |
|---|---|
| A lock file in the folder | Several folders are listed, must be empty, or are removed while locked. `Lock` promises to write nothing. |
| Open the folder, and share nothing | A rename opens its target's folder, so the holder would block itself. |
| A named mutex | It belongs to a thread, so each lock would need one. |
| A named event, called after the folder's volume and number | Chosen. Only one process can create it, and it ends with that process. It does not reach another machine. |

A file's lock is `LockFileEx` on a byte far past its end, since Windows enforces locks, and the holder writes through another handle.

## The person at the keyboard

- `attend` must drop what was typed before a question, and withdraw a question. A console's read of a whole line cannot be relied on to end when
  it is cancelled. So the program reads single keys, and echoes them itself.
- Passphrases are read from `CONIN$`. One typed there with letters beyond ASCII equals the same in a file.
- Answers and trust files with CRLF already worked. UTF-16, which Windows PowerShell's `>` writes, is now refused by name. A passphrase's file in UTF-16 used to
  lock a new key under bytes that nobody could type. That is refused too, and a key that was locked so still opens.
- Printed commands use double quotes where those suit both shells, and otherwise PowerShell's single ones. No PowerShell was run.
- The agent is OpenSSH's named pipe. go-winio would have been a new module for one call, and Go's files now have deadlines on pipes.

## What needed nothing

No file is mapped. Hard links already fell back to copies. Names on disk are made of numbers and hashes in one case, and a notice's name is cleaned and ends in a hash. Folders
that people fill already pass over names with a dot, such as macOS leaves. On macOS, Go's `Sync` is `F_FULLFSYNC`, Go raises the limit on open files by itself, and `flock`
takes folders. Nothing on these paths reads `/proc`. Memory was guessed at 8 GiB on both, and is now asked of the system.

Commands that write a node's data refuse on both. The log's tail is replaced while it is open and cut through a handle that only appends, which Windows forbids, and a
recovery must not find that out after its fence.

## What was run

`interop/wine` is the test. By hand, on a generated history of 3 million changes, with the machine busy, once each:

| | Under Wine | On Linux |
|---|---|---|
| A first sitting | 7.3 s, 1.0 GB | 5.6 s, 1.0 GB |
| Its base | `1fa72abdeefb63fb` | the same |

A sitting that was interrupted went on. Three trustees under Wine then signed the fence, and checked and signed the record: one with `--wait`, one within 520 MiB, and one
with no folder. `audit` and `verify --log` ran too.

The quick tests of about 30 packages were run under Wine by hand. Some hundreds fail only at clearing their folders, since Wine 8 lacks the call that `os.RemoveAll` makes. About ten
assume Unix themselves, and one found the tail above. Those of `client`, `outfile`, `segment` and the packages that use the drill do not compile for Windows.

**Never run:** anything on macOS; real Windows, and so NTFS's replacing in one step, access lists, a virus scanner and the real agent; a loss of power on either.

## Keeping Wine from flaking

| Seen | Cause | In the test |
|---|---|---|
| No Go program starts | Wine 8 has no `bcryptprimitives.dll` | `ld` makes one in the test's prefix, which forwards its one function. The program is the released one. |
| Status 137 in 1 of 3,000 runs, at a load of 220 | It seems that Wine's server kills a process that is slow to go after its exit | A launcher takes the status on Windows' side. |
| `wine client error` on standard error, in up to 1 run of 70 | A thread starts as the process exits | No pattern is anchored to the end of the output. |
| A passphrase echoed, in 2 of 10 runs of the test | Wine turns the Linux terminal's echo off only at the first read | The terminal is raw from the start, so any echo is the console's. |
| Not seen in 4,500 runs | Linux puts the heap anywhere in a gigabyte that holds an address which Wine needs | `wine64-preloader` is required, and reserves it. |

## A crash is no refusal

On Windows, Go ends every panic and fatal error with status 2, which `dieFromException` fixes even under `GOTRACEBACK=crash`. A member's script takes 2 for a refusal, though the change may be saved. macOS ends by a signal, as Linux does.

| Option | Verdict |
|---|---|
| Tell scripts to believe 2 only beside a JSON object | A warning is no fix. |
| Another status for refusals on Windows | A script that was written for Linux would still take a crash for a refusal. |
| `recover` in `main` | It sees neither other goroutines nor a want of memory. |
| **A second process runs the command** | Chosen. It reports a refusal by a status of its own, so the first knows that a 2 is a crash, and exits with 134. |

Both are in a job that Windows ends with the first, so a killed command leaves nothing that holds its directory. It costs a second start of the program. Ctrl-C should reach both, and was not tried.
