# Tests that failed now and then

- **Found by:** runs of the suite at two to four workers per core, and two failures of the whole suite.

| Test | Cause | Change |
| --- | --- | --- |
| `test_run_resumes_on_fewer_nodes_after_the_wall_time` | A bug of the product: `close()` counted a `publish` that had raised as an unsaved value. Also, the wall time included the set-up | The test lowers the limit once the loop runs |
| Kills during a launch, in four files of `tests/faults` | The kill could follow the launch, and the counter was read before the client had the new view | The condition and the kill run together on the I/O thread |
| `test_stragglers.py` | A probe assumed that no starved task gets a backup | The hung tile comes from the shard map. Further backups may win, which is weaker; `test_no_backup_for_a_computing_task_or_one_with_effects` bounds them with a scripted clock |
| `test_periodic_checkpoint_is_written_during_a_launch` | Its 2 s included the fsyncs | 60 s. It still ends only with the manifest |
| `test_checkpoint_beside_a_block_delays_no_read_until_the_deadline` | The next name was saved before the deadline, so nothing had to be cancelled. Inferred: the write in progress had included it | The test waits for that write, and checks that the name is unsaved |
| `test_death_of_a_scratch_reader_is_no_error` | An executor exited while the test listed its children | The listing omits it |
| `test_suspended_writer_raises_after_a_reader_has_undone_its_plan` | moto answers 500 if an upload is aborted while its completion is in progress: 1 of 96 runs | The fixture gives S3's `NoSuchUpload` for that request too |
| `test_checkpointed_array_that_no_longer_fits_is_read_from_its_checkpoint`, in its set-up | A bug of the product: a checkpoint grouped tiles into boxes of 8 MiB on nodes with 16 MiB of block memory. One box's remote blocks filled a node exactly, so any other buffer failed the launch: 2 of 30 checkpoints | A box groups at most a sixteenth of an executor's block memory. Test: `test_checkpoint_of_a_nearly_full_cluster` |
| `test_data_lost_error_names_the_line_the_slices_and_the_hosts` | The two deaths fell into two epochs. A shard that passed through the second victim then looks like a lost one, so the message says "probably also" of intact blocks. Forced by pausing the second victim | The coordinators are paused during the kills. The assertion is unchanged |
| `test_jobs_are_replaced_while_the_program_holds_the_gil`, under a job limit | At a load of 86 on 32 cores, two rounds of replacements took over half of the drain margin of 15 s. The controller then cancels one job, by design | One job may be cancelled, and only in the last tenth of its wall time. That is weaker |
| `test_read_of_four_stencils_and_a_rolling_mean_fits`, a strict expected failure | It passed by chance: in half of the runs at 256 MiB, and once in about ten at 208 MiB. At 112, 144 and 176 MiB the program passes. The cause of the variation is not established | Removed, although the bug remains. To reproduce it, call `compare_stencil_program` with seed 2006 and real memory, on 3 nodes of one executor, 208 MiB and a disk of 4 MiB |
| Two strict expected failures | A late kill, and a timeout on a slow core | A gate holds the last tile. The timeout is 900 s |

- **Result:** The guide's test and the changed kill, straggler and expected-failure tests passed 20 times each at two workers per core, on a loaded machine.
- **Diagnostics:** A failed subprocess shows its last error first, and `.ci/run` runs every stage and prints all failures last. Hypothesis has fixed seeds only if `CI` is set.
- **Review:** [The changed tests](../measurements/review-of-changed-tests-of-copies.md).
