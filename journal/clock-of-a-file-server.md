# The opening time of an array on a file server

**Problem.** A chunk counts as changed if its `ctime` is later than the opening. Above 10,000 files, or with a symbolic link, the
opening time was the client's, so a server whose clock was behind hid the changes of that many seconds. A test with a shifted clock
reads the changed values without an error.

| Option | Why not |
| --- | --- |
| Create a file to learn the server's time | Archives are read-only, and a new entry changes the directory for other readers. On Lustre the writer's host sets the time |
| The latest `ctime` of a sample | Safe, but every file outside the sample that is younger would raise |
| Examine every file, in 32 threads (chosen) | One `lstat` per file at opening, as an object store needs one listing. Not measured on a real server |

A directory that another library's reader names is still limited, to 100,000 entries, because it may be the user's home directory.
