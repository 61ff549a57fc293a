# What a process could not see, it created again

- **Found by:** an operator's tests with a host that lacks a mount, and with a FUSE mount whose lookup fails once.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A node without the share wrote its scratch objects to its own disk. `publish` returned, and freed the name's intact value | Each task created the whole path | Only the client creates the cluster's directory, and a task that lacks it raises `ScratchError` |
| One EIO at a start replaced `connection.json`, the only key of the logs | `os.path.exists` is false for every error | The start lists the directory, and refuses to create a key beside stored data |

- **Cost:** One `stat` per object in scratch.
- **Not covered:** A node whose object store has the same bucket at another endpoint.
- **Tests:** `tests/integration/test_unavailable_directories.py`.
