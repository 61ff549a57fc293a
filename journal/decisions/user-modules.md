# The user's own modules

**Problem.** Executors imported the user's modules by name. That needed a shared file system, kept old code after a reload,
and let a discarded task leave a cache, or a view of recycled memory, in a module's globals. Functions of a notebook had
none of these faults, because cloudpickle captures them by value and each task unpickles its own copy.

| Option | Verdict |
| --- | --- |
| Send source files, and import them once per version | The file is not what the driver runs. It may be edited but not reloaded, `%autoreload` can patch functions without a reload, and `helpers.SCALE = 2` is in no file. State would also need a reset after each squash |
| `cloudpickle.register_pickle_by_value` | It changes pickling for Dask too, copies all globals of a module that a function names, and sends a `functools.cache` wrapper by name |
| Replace the executors after each squash | Each caught error would cost a fork, the page faults and every import again |
| **Capture by value what the function can reach** | Chosen. Reloads, state and the file system stop being separate problems, and the payload's digest is the code version |

For a module that is used as an object, the pickler sends the attributes whose names occur in any code of the payload. Each
attribute can bring more code, so the set is closed by a chain of lazily reduced objects. A lookup by a computed name falls
back to the source.

Source text remains the fallback for an unpicklable global. It runs again for every task: a cached module would bring back
the state of discarded tasks.

## What by-value capture lost, and how it came back

- Imports for their side effects, such as a library that adds an xarray accessor. The executor imports the installed
  modules among the module's globals.
- A top-level `@register_...` decorator. Such a module's source also runs once per executor.
- Pickling by name inside a task, which `multiprocessing` does. Rebuilt modules are in `sys.modules` during the task.
- A cache that lasts across tasks. This is the price of the rule; `__reorder_installed__` opts out.

cloudpickle reuses a class that is still alive and only overwrites its attributes, so an attribute that a failed task had
added survived. The loader now removes it. A first fix failed because the executor's own check for changed state pickled
the class, which marked it as an original that must not be modified.

## Cost

Best of five on a shared machine at a load of 30, for a one-line function that uses `np`:

| Step | Pickling |
| --- | --- |
| cloudpickle | 171 µs |
| With the manifest and module capture | 165 µs |
| Looking submodules up by name instead of scanning `sys.modules`, and marshalling code once | 67 µs |

For a function of a module that uses no package, pickling rose from 31 µs to 91 µs.

## The source fallback gave stale values

A module that travelled as source ignored `helpers.SCALE = 2`, and ran an edit that had not been reloaded. Refusing such
modules would break programs with a module-level file handle. Taking only the unpicklable globals from the source leaves
their classes bound to a second set of globals. So the executor runs the source and then compares each global, class attribute
and function body with the driver's by its pickle. It replaces only those that differ, because a sentinel that is also a
default argument must keep its identity. One that differs and cannot be sent raises.

## Which packages are installed

The first rule was that any `*.dist-info` directory beside a package makes it installed, with the package root found by name.
It took `cloudpickle/cloudpickle.py` under `pip install --target` for a user's module, and a user's script beside unrelated
metadata for an installed one. The root now follows from the depth of the module's name, and the metadata must list it.
