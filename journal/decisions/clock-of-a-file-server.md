# The opening time of an array on a file server

**Problem.** A chunk counts as changed if its `ctime` is later than the opening. Above 10,000 files, or with a symbolic link, the
opening time was the client's, so a server whose clock was behind hid the changes of that many seconds. A test with a shifted clock
reads the changed values without an error.

| Option | Why not |
| --- | --- |
| Create a file to learn the server's time | Archives are read-only, and a new entry changes the directory for other readers. On Lustre the writer's host sets the time |
| The latest `ctime` of a sample | Safe, but every file outside the sample that is younger would raise |
| Examine every file, in 32 threads (chosen) | One `lstat` per file at opening, as an object store needs one listing. Not measured on a real server |

## The remaining uses of the client's clock

| Case | Now | Cost |
| --- | --- | --- |
| Links from a local directory, or to a second server | One threshold per mount point. Device numbers differ between hosts, so they cannot be the key | A host with a network mount lists local arrays too, without `lstat` of regular files |
| A large directory that another library's reader names | Examined completely. The home and working directories keep the limit of 100,000 entries, with the latest `ctime` of those | A younger file beyond the limit raises |
| An unlistable bucket through obstore or adlfs | The `Date` header of a request without credentials, or else the time of the metadata. The alternative, a request for each chunk, is too many for an archive | One request per array |
| A NetCDF file written in the present tick of a very late server | Opening waits for a tick, unless a `ctime` of that server proves that it has passed. Always waiting would cost 1 s per file on Lustre | One `stat` of the directory |
