# Rebuilding a class ran its creation hooks again

**Found by.** client test; client leads.

**Symptom.** Registries had each class twice in tasks (`subclass_registry_is_doubled_in_tasks`,
`metaclass_registry_is_doubled_in_tasks`), and a result replaced a class in the client's registry
(`map_result_replaces_class_in_client_registry`).

**Cause.** Creating the skeleton called `__init_subclass__` and the metaclass, whose effects the pickle already held.

**Fix.** The user's hooks are removed while a skeleton is created. The client looks up its class before it creates one.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/integration/test_object_graph.py`.
