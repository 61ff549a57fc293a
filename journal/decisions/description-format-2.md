# Format 2 of array descriptions

**Problem.** A commit records the expression of each live array with the coordinators. In format 1 each description
embedded the pickle of every source. 3,000 station series of a dataset of 400 files held 1.2 million such pickles, and the
commit made the client unusable. Format 1 also named modules that have since moved.

| Option | Why not |
| --- | --- |
| Compress each description | The size still grows with arrays times files |
| Share whole subexpressions by digest | Each commit would hash every subtree, and recovery would follow chains of references |
| Each payload above 200 bytes is a catalog entry under its digest, and descriptions are compressed (chosen) | A description still has one digest per file |

The driver counts the users of each payload, and the cut that removes the last user removes the entry. The coordinators
need no change: a payload is an ordinary binding. A remote source is recorded without its credentials, under the digest
of that public form, because the digest of a pickle with a password would allow guessing the password.

Wrong guess: that the commit was the whole problem. With format 2 the same program still silenced a node, because the
concatenation of the 3,000 selections was one launch of 1.2 million terms, each of which opened a file. 600 stations took
27 s in that launch. Selections from one array now join into a single selection, and a larger join is refused.

## Migration

Rewriting old pickles when a client attaches would import xarray and NetCDF there, and one failure would block the whole
catalog. A format 1 payload is instead wrapped in a pickle that calls `files.version_1.load_payload`, so it is migrated by
the process that uses it. The test opens a catalog that commit 7cd7d75 wrote. That release cannot read format 2.

## Private classes of other libraries

A source used to be the pickle of xarray's lazy reader, and an uncommon codec the pickle of zarr-python's metadata. xarray 2026.12
added a field to the state of its file manager, and zarr 3.5 no longer has `RegularChunkGrid`. Each made stored arrays unreadable;
only the first was seen by a test, because the fixture had no uncommon Zarr 3 codec.

| Option | Why not |
| --- | --- |
| Patch the state of each class that changes | The next release breaks another one |
| Store the arguments of `open_dataset`, and open again in each task | Parses every variable of a file for one read, and lazy selections are not arguments |
| Convert the reader into sources of this package, and store Zarr's JSON (chosen) | Selection had to be written again; a seeded test compares it with NumPy data |

An old pickle is loaded with a record in place of each private class, and then converted by the same rules as a live reader. No
`__setstate__` of the library runs. The classes of a third-party backend or codec cannot be replaced, and keep their own pickles.

A published xarray object is likewise stored as calls of public constructors, unless it has a custom index. The objects that 0.2
published keep xarray's own pickle, which xarray 2026.12 still loads.
