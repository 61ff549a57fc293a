# Cache entries, handles and computed imports

**Problem.** Three limits of the capture had a silent fallback: a task computed a cache entry again, took a replaced handle from its module's
source, or imported a node's copy of a module. [Sending more entries](../bugs/unsent-cache-entries.md) had failed twice.

**Caches.** Refusing each entry that does not travel would refuse every cached open file. So:

| Entry | In a task | Why |
| --- | --- | --- |
| It can be pickled, within 24 MiB per cache | The client's result | A hit in the client has no effects either |
| `None`, `True` or `""` from a function that uses a library | The call is repeated, and gives the client's result | Such a function usually configures that library. An effect on the user's own globals would happen twice |
| A handle, a quantity of pint, or beyond 24 MiB | The call is repeated, and raises unless the type, path and array data are equal | 40 fields of 16 MiB took 17 s per launch when all were sent |
| One with an unpicklable argument | Sent by reference if that is an instance among the globals of a source module, and otherwise left out | A task has no other way to obtain that argument. Matching by fingerprint would confuse it with an instance that the task creates |

The entries are looked up on the first miss. Filling the cache while unpickling would hash instances whose classes are incomplete.
A digest of the whole pickle was rejected for the comparison, because the memo depends on which equal strings are one object.

**Handles.** A generator is compared by its position and variables, and a database in memory by its contents. A handle without comparable
contents raises if any code of the user assigns that global. Refusing all such handles would refuse a module with a unit registry or a client of
a service. The search is textual, so it misses an assignment by a computed name; a change inside a handle needs a setup.

**Imports.** A function that can import by a computed name carries the names of the client's own modules, and the import of one that was not sent
raises. Sending that list with every launch would change all reuse keys whenever the program imports a module.

**Tests that now require a refusal:** `test_a_replaced_handle_without_a_path_reaches_tasks` and
`test_a_module_whose_whole_name_is_computed_has_the_clients_globals`. Each then applies the remedy that the error names.

[The review](../measurements/review-of-function-state.md) has later corrections.
