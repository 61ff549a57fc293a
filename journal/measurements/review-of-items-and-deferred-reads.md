# Review of items, results, sets and deferred reads

A model that did not write the [closed list of items](../decisions/closed-list-items.md) or the [wait of deferred reads](../decisions/deferred-reads.md) ran
about 100 small programs on a `LocalCluster`, and compared those of iterators, results and reads with release 0.4.

## Findings

| Finding | State |
| --- | --- |
| A task iterated over a set in another order than the client, so labels were silently wrong. A stored function of release 0.4 lost its order too | Fixed. Its pickle loads with the order for a small set, a frozenset, 200 strings and 100 instances |
| An iterator that varied one parameter at a time and restored it gave `[2, 2, 2]`, where release 0.4 gave `[2, 3, 3]` | Raises |
| A deferred function was refused after `from numpy import fromfile`, or with `open(FILES["w"])` | Fixed |
| The audit's `fail_tile` used `getattr`, so its launch waited and its errors were no longer deferred | Fixed, with a test that the audit's functions do not wait |
| A library's cache outlived a change of its file during the task, if the node's clock was ahead | Fixed for files that Python opens |
| `from scipy.special import erf` after an import of `multiprocessing` made each launch with `erf` raise `AttributeError`, also in release 0.4 | Fixed. pickle had named it `__mp_main__.erf` |
| An object array whose elements are functions such as `np.loadtxt` is refused in deferred mode | Fixed in the second review: the launch waits |
| A returned lambda is refused for a global such as `pi` or `scipy.stats.norm` | Fixed in the second review, for the floats of `math` and NumPy and for callable instances of a library |

Of 47 functions of NumPy, SciPy, pandas, xarray, Numba and scikit-learn, none was refused in deferred mode. Ten waited: for `getattr`, `zoneinfo`,
`grey_opening`, a captured dataset of netCDF4, or a dataclass with fields such as `profile`. `profile` and `loadings` no longer count as file operations.
The task of `benchmarks/precision_cost.py` does not wait. A log of the waits in 225 tests of deferred launches showed one test that lost
its purpose, that of the order of setups.

Object arrays of mutable elements are slower. Single runs on a shared host, in seconds for 100,000 elements:

| Elements | `asarray` | In release 0.4 | `compute` | In release 0.4 |
| --- | --- | --- | --- | --- |
| Instances of a class of the script | 4.85 | 2.98 | 2.95 | 0.02 |
| Lists | 0.76 | 0.11 | 0.85 | 0.05 |
| 300,000 strings | 0.21 | 0.19 | 0.11 | 0.10 |

Paths cost as much as instances, and are now treated like strings.

## Verdicts on changed tests

| Test | Verdict |
| --- | --- |
| The order of sets in `test_object_graph.py` and `language_features.py` | Weakened for an ordinary program. Restored |
| The two tests of an undone change of a large object in `test_map_iterators.py` | Deleted, although the value became silently different. Restored as one test of the refusal |
| The other tests of `test_map_iterators.py`, `test_item_settings.py` and `test_matplotlib_items.py` | Accepted: a refusal that names the variable. The deleted ones tested the replay |
| `test_each_call_has_the_package_state_of_its_item`, the two tests of a formatter | Accepted: exotic, and refused at the line |
| `test_a_late_change_of_a_large_array_that_is_undone_raises` | Restored in the second review: it requires the refusal |
| Returned lambdas in `test_function_copies.py` and `test_function_globals.py` | Accepted: the globals of such a function are ambiguous, and the error names the way out |
| The computed path and the directory in `test_function_state.py`, `test_function_files.py` | Stricter: they require the value of the line |
| `test_clock_skew.py`, the deleted `test_late_node_clock.py`, `test_executor_tasks.py` | Accepted: the skew has the same sign and size, and the deleted tests were of the deleted comparison |
| `test_effect_leases.py`, `test_effect_order.py` | As strict as before: the seventh started tile is the thirteenth record |
| `DEFERRED_PACKAGES` in the simulator and two tests | Accepted: it keeps their launches deferred |
| The audit's file statements | Stricter: a read may no longer raise |

## Second review

Another model tested these fixes on a `LocalCluster`. The order of sets held in globals, dataclass fields, nested containers and items, and imported
ufuncs worked as a function, a global and a result. `==`, `in` and a dictionary keyed by type already treated the subclass as `set`.

| Finding | State |
| --- | --- |
| An undone change in place after item 16 did not raise | Fixed for any number of items |
| `type(value) is alias`, `set is type(value)` and `type(a) is type(b)` could be false | The exact type, or a refusal. Open if another function makes the comparison |
| A copy of a large set that a task makes pops another element than in the client | Left: a set that a task creates has the order of the nodes |
| Clock skew hides a second change within one tick | Open. Without a clock, each first read of a file would need a wait or a digest of its contents. Neither was built |
| Object arrays of mutable instances are slower than in release 0.4 | Open. A profile shows about 100 Python calls per element, in the hooks that keep sets and code |

`vulture`, and a search for unread fields and unused parameters, found one dead method in `driver` and `user_code`. The other candidates
are named by stored descriptions.
