# Tracebacks, progress and start-up time

## Short tracebacks

**Problem.** An uncaught task error showed about eight frames of the runtime between the user's line and the user's
function, and more under xarray.

| Option | Verdict |
| --- | --- |
| Strip frames while raising | Python adds each frame as the exception passes, so every public entry point would need a wrapper |
| `__tracebackhide__` | Only IPython and pytest honor it, and it needs a line in each function |
| IPython's `set_custom_exc` | One slot, which would replace the user's handler |
| **Filter at display time** | Chosen. `sys.excepthook` and IPython's formatter are wrapped, and the exception is unchanged afterwards |

The filter removes each run of library frames that passes through this package. That one rule drops xarray's frames in
the driver and NumPy's under a built-in kernel, and keeps the NumPy frames under a user's function.

A screenshot found a bug that the text assertions had missed. IPython showed the first function of the cell in place of
the one that raised, because it finds a cell's source through `co_firstlineno`, which was 1 in every rebuilt frame. The
test passed because its failing function was the first. Remote frames now carry the line of their definition.

## Progress

Nodes report a watermark and no task counts, so the bar advances by whole launches. For a single launch it shows the
task count and the time, and no percentage that would stay at zero. Progress within a launch would need a periodic count
in the retire tree, which was not built. In a notebook the line is a display that is updated in place, because
`tqdm.notebook` needs ipywidgets.

## Lazy names

`reorder --help` took 0.7 s, because importing the package imported NumPy and the whole runtime. With `lazy_loader` and
the names in `__init__.pyi` it took 0.1 s (one run). The launcher now names `reorder.array` among its preloaded modules.
