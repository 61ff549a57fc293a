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

Not removable: a secret that another library's reader held in 0.2 without any URL. It cannot be told from the reader's other
strings, and dropping all such readers would break stored arrays. A token in the path of a URL is also just a path.

## Identity

The same scan of a reader's state gives a source of another library its identity: each string that names a file is
fingerprinted. Rewriting relative names to absolute ones was rejected, because a variable named `rain` may sit beside a file
named `rain`; the read changes the working directory instead. A reader can still compute its paths, so it also gets a
unique token, and the executor reports the read, which makes the launch commit before it returns.
