# Tasks applied a setup's wrapper twice, and its registered functions kept old globals

**Found by.** Programs that compare `ro.map` with the list comprehension after `register_setup`.

**Symptom.** A wrapper of `pd.read_csv` that converts to Celsius gave -246.30 for 26.85. A function that the client had restored stayed replaced
in tasks. A converter that a setup had registered with SQLite ignored a later assignment to its global.

**Cause.** Each launch sent the client's wrapper, whose original was pickled by a name that the executor's setup had replaced. The setup's
code has its own copy of the user's modules, which nothing updated.

**Fix.** [The decision](../decisions/setup-functions.md#what-changes-after-a-setup).

**Failed attempts.** The first version kept the cached pickles of functions, which still named the original plainly. It also never sent
what a setup had assigned, which gave three new wrong values. A subclass that replaces its own base is still not sent: the name of the base would resolve to the executor's subclass. A function in a registry, which no launch can reach, still keeps the changes of tasks.

**Cost.** Two copies of the installed namespaces for each registration, and a digest of each small variable of a setup for each launch.

**Test.** `test_tasks_apply_the_same_wrappers_as_the_client`, `test_function_that_a_setup_registers_sees_the_variables_of_each_launch`.
