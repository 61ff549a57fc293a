# Tasks compute some cached results again

**Found by.** client test; earlier records.

**Symptom.** A large or non-plain entry of the user's cache, or a changed object in a package's cache, has another value in
tasks.

**Cause.** Only small entries of plain data travel.

**Fix.** None. Whether an entry equals a new call is known only by repeating the call with its effects, and refusing every
unsent entry would refuse each program that caches an open file.

**Failed attempts.** Sending more entries skipped setup functions and copied objects whose identity matters
(`cached_setup_function_never_runs_in_tasks`, `cached_quantity_belongs_to_another_registry`).

Two narrower changes each made their test pass, and were undone:

- Without the limit on size, every launch carries all entries, used or not. With 40 cached fields of 16 MiB, a launch took 17 s instead
  of 0.2 s. A cache of files that fills the client's memory would exhaust that of each executor.
  A limit of 256 MiB only moves the bound, and took 4.1 s instead of 0.1 s. A module with over 32 MiB travels as source, without its entries.
- Sending a package's cached objects whose attributes are plain data gave a new wrong value: `get_planet("earth") is EARTH` was false.

**Cost.** None.

**Test.** `test_a_large_cache_of_the_user_reaches_tasks`, `test_each_entry_of_a_cache_of_the_user_reaches_tasks` and
`test_a_changed_cached_object_of_a_package_reaches_tasks`, as expected failures.

Superseded by [the rules for cache entries](../decisions/caches-and-handles.md).
