# The first attribute of a package's function did not reach tasks

- **Found by:** profiling the comparison of packages
- **Symptom:** After `package.add.offset = 2`, tasks silently ran without the attribute, if the function had none before.
- **Cause:** An empty `__dict__` was no member of a function, so nothing watched it. A function without members was compared by name alone.
- **Fix:** Every function of an inspected package has its `__dict__` as a member.
- **Failed attempts:** None.
- **Cost:** One or two more watched objects per reachable function. Not measured by itself.
- **Test:** `tests/integration/test_indirect_state.py`: `test_the_first_attribute_of_a_packages_function_arrives`.
