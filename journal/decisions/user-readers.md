# The user's engines, stores and codecs travel like functions

**Problem.** Those of a module were imported by name, so a reload or an assigned global was ignored. For codecs, a second decoding with the
module's small constants found some of the differences. [Earlier attempts](../bugs/state-of-user-engines.md) were undone, because they sent the
client's open files and ran a module once per variable.

**Decision.** An object is pickled in two layers. Its classes and functions go through `pickle_with_modules`, like a function. The instance
refers to them by index. An executor loads each distinct first layer once, in a scope of its own, so all variables with equal globals share one
copy, and a module that travels as source runs once. A reader runs outside that scope, so its functions have their own `__import__`.

A global that the source leaves empty and that holds an open file is emptied while the module is pickled, with the other names of its `global`
statement. Integers count as open files only in a module that calls `os.open`.

| Option | Verdict |
| --- | --- |
| One pickle of the instance with its classes | It differs per variable, so source would run again for each, and register its protocols twice |
| Also import the module by name, for the effects of its top level | A class that it registers would have the file's globals, without an error |
| Send a large global only as a digest | It saves memory, but refuses a table that the client has filled on demand |

**Costs.** The top level no longer runs on the nodes, so a registration needs a setup. The globals that a reader names are in the description
of each variable: a large table with many files belongs in a module with `__reorder_installed__ = True`.
[Imports and omitted cache entries](../bugs/silent-values-of-caches-and-imports.md) were corrected later.

**Changed tests.** Two required the import by name: that the top level has its effects in executors, and that a global has the executor's process
id. They now require the error and the setup, and one execution of a source. The test of the codec's `PicklingError` went with that error.
A codec that uses a handle which the program has assigned now raises, as a function does.

[The review](../measurements/review-of-function-state.md) has later corrections.
