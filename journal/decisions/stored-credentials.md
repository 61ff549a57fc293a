# What a coordinator may store of a source

**Problem.** Release 0.2 rewrote the file systems that it recognized, and stored everything else. An open HTTP file has its
own copy of the request headers, a published dataset kept the function that closes its store (with xarray 2026.12, and not
with 2026.9, which is why no test saw it), and another library's reader can hold anything.

| Option | Result |
| --- | --- |
| Filter more kinds of object | Each new library is a leak until someone notices it |
| Store no source | Safe, but every opened variable is lost with its client, and the stored descriptions must still open |
| Store sources as blocks on the nodes | Moves the secret to other disks |
| Allow-list in the pickler's `reducer_override` | Works for new sources, but a coordinator would have to import and run the libraries to clean an old log |
| Allow-list on the graph of the pickle (chosen) | One rule for both, and nothing is imported or called |

`pickle_graph` loads a pickle with a stand-in for each class. A source is stored if all its classes come from listed
packages, its URLs have no user information or query, and its file managers have only flags and listed options. A file
system keeps its listed options. A source that fails is stored as a call that raises "open it again", and `publish` then
stores its values.

Cleaning an old log is a pure function of each command and of the snapshot, so replicas agree without a message. The pickle
of a published object is an array of bytes whose length is in its description, so the cleaned pickle is padded to that length.

## Values that no list can judge

Three leaks remained: a password in `attrs`, a token in the path of a URL, and a secret that a custom reader of 0.2 held without
any URL. None can be told from the other strings beside it, and a later client needs all of them.

| Option | Result |
| --- | --- |
| Store the pickle of a published object as blocks | A durable commit writes it to the nodes' disks instead. Without one, a restart loses a published archive that survives today |
| Drop the custom readers of 0.2 | Stored arrays no longer open |
| Encrypt each description in the driver | Needs the key in the driver and, for old logs, a deterministic cipher in the replicas. Names and labels stay readable |
| Encrypt the file of the log (chosen) | One wrapper of the disk. Opening rewrites the file anyway, which migrates old logs |

The key derives from the cluster's secret, to which a data directory was already bound, so no state can be lost that could be
recovered before. Whoever has that secret can read the same values through the cluster. The allow-list stays, so that even a
later client of the same cluster does not get an earlier one's keys. A wrong key raises: read as damage, it would discard the log.

## Identity

The same scan of a reader's state gives a source of another library its identity: each string that names a file is
fingerprinted. Rewriting relative names to absolute ones was rejected, because a variable named `rain` may sit beside a file
named `rain`; the read changes the working directory instead. A reader can still compute its paths, so it also gets a
unique token, and the executor reports the read, which makes the launch commit before it returns.
