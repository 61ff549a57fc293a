# Items and object operands were separate from the function

**Found by.** client test.

**Symptom.** Items had their own copy of a module (`map_items_belong_to_another_copy_of_their_module`) and missed environment
variables (`map_item_methods_miss_inherited_environment_variable`). The objects of an operand were shared by all tasks
(`object_operands_keep_state_between_launches`).

**Cause.** Each was pickled and loaded by itself, most of its manifest was dropped, and operands were cached in the executor.

**Fix.** Items refer to code and shared objects in the kernel's pickle. All pickles of a task share one set of modules and
classes. Object operands are loaded in each task, and their manifests are merged whole.

**Failed attempts.** None.

**Cost.** A retry of `ro.map` with other code in an item adopts no tile. Object operands are unpickled per task.

**Test.** `tests/integration/test_object_graph.py`.
