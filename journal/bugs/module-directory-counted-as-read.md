# The directory of an own module counted as read

**Found by.** The seeded test of generated functions.

**Symptom.** A deferred launch raised `SourceChangedError` when a file appeared beside its module.

**Cause.** Classifying the module in a task listed its directory for an installer's metadata.

**Fix.** Accesses below `is_user_module` are not recorded, nor is SQLite's `:memory:`, which had the same effect.

**Failed attempts.** None.

**Cost.** A walk of the stack per recorded path.

**Test.** `test_the_directory_of_a_module_and_a_database_in_memory_do_not_count_as_read`.
