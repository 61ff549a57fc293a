# Variable names are recorded beside the connection file

After a kernel restart, `recover_arrays()` returned bare arrays under keys such as `In[2]:3#2`, without coordinates or attributes.
Names must be labels: they may not decide a lifetime, cause a commit or return a wrong value.

| Option | Assessment (from the code; only the last was built) |
| --- | --- |
| Publish each variable after each cell | Keeps old values alive, commits, and evaluates expressions over files |
| A register that holds the labels | Commits together with the data, but is itself data: it enters the durable snapshot, counts against the catalog and is rolled back. It still needs a check, because a later commit in the middle of a cell changes the arrays and not the labels |
| Files on the client's side, checked against the committed values | No change to the driver or the catalog. Needs a writable directory, and the same connection file |

We chose the files. After each cell, the hook records for each array its register's key, its view and a fingerprint of the register's
expression. Versions enter the fingerprint by serial, which is random for each client and never reused; their ids change with each dispatch.
A name is returned only if all its fingerprints equal those of the committed values. So a kill in a cell, a rollback or a lost commit
can omit a name, but cannot pair it with another value. Only the last cell is recorded: falling back to an older cell for some names
would mix moments of the program.

A client that does not recover passes the inherited names on, until its own notebook binds them. A register stays an orphan if the
program held a view of it that no returned name covers.

`split_object` was not usable as it is: it loads lazy variables, runs the `__reduce__` of any attribute, and copies a DataTree into a
reference cycle, which would keep arrays alive. The hook uses `reduce_object` with a pickler that accepts only known packages.
Indexes are immutable and are pickled once. NumPy coordinates can change in place, so each distinct one is hashed after each cell.

With 300 DataArrays that share 30,000 cftime dates and two coordinates of 8 MB, the first recording took 1.1 s, and each later one
49 to 65 ms (one run, on a busy machine). The first pickler refused every time index, because Cython functions have a type in a module of their own.

Open: a cell that creates a variable, syncs and then runs for hours has recorded no name for it.
