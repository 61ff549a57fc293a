# Review of setups, caches, handles and readers

The reviewer is a model that did not write these mechanisms. It ran 19 cached loaders, 19 engines and about 15 setups on a `LocalCluster`, and
compared the loaders and engines with plain Python and release 0.4. Times are single runs on a loaded host.

## Findings

| Program | 0.4 | Before the review | Now |
| --- | --- | --- | --- |
| A module's function calls `importlib.import_module` for a module with an assigned global | Not run | The file's value, without an error: the source was analyzed after the imports had been selected | The client's value, or the refusal |
| The same in an engine; `pickle` of the engine's own class | The file's value; right | The file's value; `PicklingError` | Right |
| A cached k-d tree, interpolator, sparse matrix, lazy `Dataset` or instance with a `cached_property`, over 24 MiB | Right | `RuntimeError`, because a read changes such an object or its buffers differ by process | Right. It travels unless a fingerprint covers it exactly |
| A cached instance with an open file and a counter | Right | `RuntimeError` | Right. Its picklable attributes travel |
| Changed `attrs` of a large cached `DataArray` | Ignored | Ignored | Raises |
| A cached initializer that logs and extends a global list | Applied twice | Applied twice | Once |
| An engine keeps open files in an `OrderedDict`, `dict()`, `defaultdict`, thread-local or pool object | Right | `RuntimeError` | Right |
| An engine caches the contents of 40 files of 480 kB | 0.6 s | 8.3 s, because each variable carried all earlier files | 0.9 s |
| A setup stores a connection in a dictionary or an attribute | | An error that recommended a setup | Right |
| A setup assigns an array of 48 MB to a module's global | | The same error | It recommends `functools.cache` |

No fault was found with a setup that hangs until Ctrl-C, exits on the nodes, runs twice or runs inside a loop; with a node killed in deferred mode;
with a published array that the next client reads; with `%autoreload` of an engine; or with an overwritten store whose global was reassigned.

## Trade-offs

- A large cached object without an exact fingerprint travels with every launch: 1.9 s instead of 0.3 s for a `DataFrame` of 48 MB.
- A reader's cached value of over 64 KiB whose key is a file's path is loaded again, unverified, as in 0.4. Sending it costs quadratic time, and the
  source limit of 32 MiB would refuse the engine. A change that the program made to that value is lost.
- Open: the three expected failures in `test_user_caches.py` and `test_user_engines.py`. A store or codec has no call around which its modules could be
  installed, as an engine has. An engine with a table of 8 MB takes 7 to 14 s for 40 files instead of 1 to 3 s, and a reached cache of 100,000 entries 2 s per launch.

## Changed tests

| Test | Verdict |
| --- | --- |
| `test_a_function_with_effects_keeps_its_cache_between_tiles` | Weakened: the setup filled the cache in the client, which avoids the case, and the program is ordinary. Restored as an expected failure; the variant with a setup is a separate test |
| `test_a_successful_launch_leaves_no_change_in_numpy` | Accepted as the stated contract, for a private table. Only the assertion after the setup is strict |
| `test_unnamed_state_of_a_platform_package_reaches_tasks` | Accepted as the stated contract; it asserts the default and the remedy |
| `test_a_changed_cached_object_of_a_package_reaches_tasks` | Likewise |
| `test_a_change_of_an_unpicklable_object_of_a_package_reaches_tasks` | Likewise |
| `test_a_replaced_handle_without_a_path_reaches_tasks` | Accepted: exotic, and refused with a remedy that works |
| `test_a_module_whose_whole_name_is_computed_has_the_clients_globals` | Accepted: exotic. It covered only a script, so a test with a module was added |
| `test_a_large_cache_of_the_user_reaches_tasks`, `test_each_entry_of_a_cache_of_the_user_reaches_tasks`, and the former expected failures of engines, stores and codecs | Unchanged or stricter |
| `test_an_effect_of_the_top_level_needs_a_setup_and_unused_handles_stay_behind`, `test_source_of_a_module_runs_once_for_all_its_readers` | Accepted: they replace tests of the import by name, and the changelog has the upgrade step |
| `test_error_of_a_codec_names_its_constant` (deleted), and the two tests of a codec's handles | Accepted: the error is gone, and a handle raises as it does for a function |

## Second review: repeated calls, omitted entries, sets and iterators

Each program ran once on a `LocalCluster` with two executors, on a loaded host.

| Program | 0.4 | Before this review | Now |
| --- | --- | --- | --- |
| A cached initializer logs and assigns to `environ` after `from os import environ` | Right | `RuntimeError`: the pickle of an equal mapping differs if its strings are other objects | Right. Its contents are restored like a dictionary |
| A function with 1,000 captured names has `name is default`, and `type` only in a later `raise`, as `type(name).__name__` or as `dtype.type` | Right | `PicklingError` | Right. Only a preceding call of `type` counts |
| The same with `type(a) is type(b)` | Right | `PicklingError` | Open |
| An engine caches 10, 100 and 300 files of 480 kB: the time to open them | 0.2, 0.9, 2.2 s | 0.4, 7.4, 33 s | Open |
| An engine's `open_dataset` edits its cached array | Wrong | `RuntimeError` | The same, with a changelog line |
| An initializer runs `FACTOR *= 10` and passes it to a library | Both wrong | The library's value is wrong | Open |
| `names.copy().pop()` | Another element | Another element | Open |
| `ro.map` over a generator of 300 items that itself reads the captured array of 40 MB | 0.9 s | 2.5 s | Accepted: the cost of comparing at each item |

Hashing was the suspected cause of the quadratic time, but takes 8% of a profile of 100 files. `capture_reader_state`, which pickles the engine with its cached entries,
takes half, and the trial pickle of each entry 18%. Removing the verification would therefore not restore the speed of 0.4.
With `cache_clear()` after each file, 300 files still take 16 s, so about half of the time is a fixed cost per variable.
Later, the manifest's pickle omitted cached plain data, large arrays skipped the trial pickle, and `sys.modules` was scanned once per pickle. In single runs on a loaded
machine, 300 files then took 21 CPU-seconds instead of 55; release 0.4 took 6. The fingerprints of all cached entries are still computed for each variable.

The narrower search misses a type that a loop computes after its `is` and compares in the next iteration with an alias of `set`.

No regression was found for initializers with a logger, an array of 16 MB, a `DataFrame`, `os.environ` or Matplotlib, or for `ro.map` over tqdm, `iglob`, `iterrows`
and `groupby` beside an array of 40 MB. A script's captured pint registry or lock raises `TypeError` in both versions.
