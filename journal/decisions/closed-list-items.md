# Items, results and sets: a closed list

**Problem.** Release 0.4 replayed in tasks what the iterator of `ro.map` had changed, guessed which globals a returned closure should have,
and gave some sets another type. Each had limits with a silent fallback: 9 known issues, and 682 lines in four modules.

## The iterator

Every call gets the state after the last item, as with `list(items)`. `iterator_changes.py` only selects between that result and an error.

| Option | Result |
| --- | --- |
| Compare the kernel's pickle before and after the iteration | Rejected unbuilt. A class travels whole, so `self.count += 1` in `__iter__` would raise. So would a generator that initializes a global before its first item. A `with` block around the `yield` would be missed |
| Compare everything at each item | The old design: 16 MB take about 2 ms per item, hence its limits |
| Digest only at the first item and after the last | A generator that varies one parameter at a time, and restores it, silently gave the baseline for every item |
| Digest at the first 16 items and after the last | Built and replaced. The same change raised at item 16 and was silent at item 17 |
| Digest every variable at each item | Built and replaced. 100 items took 10 s instead of 0.6 s with a captured DataFrame of 200,000 strings |
| **Digest at each item what the iterator can reach, and the rest after the last, only of attributes that reached code names. Check settings and rebinding at each item** | Chosen. The same 100 items take 0.5 s. Counters, logs, progress bars, `groupby` and captured generators pass |

Items are still pickled when they are yielded, so an iterator may reuse a buffer. An undone change of an object that the iterator reaches only through
the globals of a library, or one of an attribute that only a library reads, does not raise. The calls then have the documented value.

## Results and object arrays

Refusing every function of the user would reject `defaultdict(lambda: 0)` and a fitted model that holds its model function. Only a second copy of the user's
globals is ambiguous. So a top-level function resolves to the client's, a function that uses only installed code is copied, and any other raises.

Object arrays needed no refusal. The client's copy of the elements is made by the item pickler, which shares all code with the program, and each launch
pickles that copy again. `compute()` makes another copy, except of strings, numbers and dates. A first version copied after `pack_object`, which had
advanced the generators among the elements.

## Sets

A task that stacks `for name in NAMES`, and a client that labels with `list(NAMES)`, must agree. The client's hash seed is random, so a plain set does not.

| Option | Result |
| --- | --- |
| Plain sets, and a launch is irreproducible if an element hashes by address | Built and reverted. The labels were silently wrong, and a stored result of release 0.4 could not be computed again |
| Always a subclass that iterates in the client's order | `type(value) is set` is silently false, and stored descriptions still need `fill_in_order` |
| Always an exact set, whose table is laid out with temporary elements | Quadratic: 64 elements take a table of 2 MiB |
| **As in release 0.4, the layout for small sets and the subclass for others. Code that contains `is set` or `is frozenset` gets the layout up to 128 elements, and a refusal beyond** | Chosen |

A frozenset was thought impossible to lay out, since nothing can be removed from it. `symmetric_difference` does remove in place from the frozenset that it builds.
In code that calls `type`, each `is` counts unless its right operand is a constant, or a name that resolves to something else. A test in an installed
library, or through an alias in another function, is not recognized.

## Changed tests

| Test | Now requires |
| --- | --- |
| `test_each_call_has_the_package_state_of_its_item`, the two tests of a formatter | The refusal, naming the variable |
| `test_a_late_change_of_a_large_array_that_is_undone_raises` | The refusal, whether the change is undone or stays |
| `test_a_returned_lambda_has_the_globals_of_the_client`, `test_an_indirect_helper_keeps_the_globals_of_its_task`, `test_the_helper_of_a_returned_lambda_keeps_the_state_of_its_task` | The refusal |
| The tests of a helper in a returned object array and DataFrame | The script's own function without the closure, and the refusal with it |
| `test_map_iterators.py`, `test_item_settings.py`, the rest of `test_function_globals.py` | The refusal where they required a replay or a copy. Those of the deleted limits are deleted |
