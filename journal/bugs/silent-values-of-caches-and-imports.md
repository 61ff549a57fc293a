# Repeated cached calls, imports in codecs and omitted cache entries gave wrong values

**Found by** [the review of function state](../measurements/review-of-function-state.md).

| Symptom | Fix | Rejected |
| --- | --- | --- |
| A task that repeated a cached call applied `*=` on an attribute or array twice. So did the call for an unsent entry | Both calls restore the user's globals, cells, attributes, containers and arrays. Any other reachable object, such as a `DataFrame`, raises if its pickle has changed | Never repeating a call: a 0.4 program whose initializer configures a platform package would silently lose that effect. Refusing each such entry: initializers that log are ordinary |
| `importlib.import_module` in a store or codec found the node's file | Their globals and imports get an `importlib` that serves the sent modules, and raises for the client's other ones | Installing the modules around each call: Zarr calls them concurrently from its own threads |
| A reader loaded a cached value of over 64 KiB again, without the program's change | The reader carries a fingerprint of each omitted array and numeric column, and compares it after a read. Stores and codecs send such values like a function | Sending them: 8.3 s instead of 0.9 s for 40 files. Comparing numbers too: a timestamp or counter in an entry would refuse an ordinary engine |

**Costs.** A repeated call copies the arrays that its function names. Each variable of an engine hashes the cached arrays of all earlier files.
`user_code` has grown by about 35 lines.

**Open.**

- A change to a part of an omitted entry that is not an array, such as a number, is still lost.
- A repeated call sees the client's updated globals. A value that it derives from one and passes to a library can therefore differ.
- A handle that is assigned by a computed name. Three designs were considered, and none was built:

| Design | Why not |
| --- | --- |
| Also search the source for `setattr(module, name, ...)`, `vars(module)` and `globals()` | It refuses a module with a lock or a unit registry whose settings come from a file, and misses a helper that takes the module as an argument |
| Compare the attributes that correspond to constructor parameters | A default `ThreadPoolExecutor` depends on the host's cores, and its name on a counter |
| Record the identity of each global when its import ends | It needs an import hook in every client, and the text search stays for a module that is imported before `reorder` |
