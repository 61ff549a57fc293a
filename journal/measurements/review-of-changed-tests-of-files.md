# Review of the changed tests of file writers and readers

The reviewer wrote none of these changes. Verdicts come from reading the differences since eb2354f4, unless a run is named. "Mutation" means a run against a copy of the product that lacks two checks: that of keys created after their upload began, and that of destinations before a recovery.

No assertion was loosened to hide a failure. Four replacements cover less than before, and are marked **narrower**.

## Writers

An overwrite on S3 now stages and copies, so tests of uploads need absent keys.

| Test | Verdict |
| --- | --- |
| `intercept_completions` | As strict: it also stops at the copy of the same chunk |
| `test_killed_client_leaves_the_old_or_the_new_store` | As strict. With `..._no_store_or_the_new_one`, the kills cover copies and uploads |
| `test_write_completes_after_a_node_is_killed` | As strict for an overwrite, and it requires that the kill happened. **Narrower** for uploads: add a case without an old store, with `UPLOAD_REQUEST` |
| `test_completion_that_outlasts_an_interrupt_changes_no_later_store` | Stricter for uploads: it requires the note. Its interrupted write no longer replaces a store; a late copy is covered by the next test |
| `test_late_completion_changes_no_later_write` | Stricter: it runs for uploads and copies |
| `test_client_without_uploads_leaves_their_plan_to_another`, `test_upload_of_another_tool_is_kept`, `test_uploads_of_a_concurrent_write_are_kept`, `..._if_writes_overlap` | As strict. The new setup keeps their uploads, and the assertions are unchanged |
| `test_aborted_upload_is_detected_on_a_service_that_lists_no_uploads` | As strict: the prefix must stay empty, as the old store had to stay |
| `test_update_that_is_not_wholly_staged_is_discarded` | Stricter: `upload` remains, and `chunk` has the old store |
| `test_update_is_whole_although_later_requests_outrank_uploads` | `write` and `endless` are as strict, and fail under mutation. `deletion` is **narrower**: it passes under mutation, because its chunk exists and is copied. The corresponding trigger is now a key that is created and deleted during its upload, which no test has |
| `test_repeated_uploads_repeat_no_function_and_no_increment` | As strict: still two conflicts. Both cases fail under mutation |
| `test_write_with_a_checksum_algorithm_uses_no_multipart_upload` | As strict for its purpose: an old store would now avoid uploads by itself. It guards only `S3Client.complete_upload`, the path of a write of few chunks; the old hook also saw `S3Transfers` |
| `abandon_write_before_its_mark`, `test_plan_is_completed_without_its_staged_objects` | As strict. With an old store, the state under test no longer arises: the staged chunks remain until the mark (confirmed by a run) |
| `test_plan_does_not_accept_other_contents_as_its_copy` | As strict: still `OSError`, and it names the key. It fails under mutation |
| `test_overwrite_removes_a_chunk_that_the_listing_omits` | Stricter: no longer an expected failure, and also for a template |
| `test_recovery_leaves_a_store_that_another_program_has_rewritten` | Stricter: unchanged files, an error, and the prescribed repair |
| `test_lock_of_another_host_is_seen` | Only the signature of a stub changed |
| `test_locks_of_one_update_share_a_timeout` (new in this round, then changed) | Its bound rose from one timeout for three files to two for four files. That still excludes one timeout per file. The changelog's "two minutes" can thus be four for an update of several files |
| `interrupt_append`, `test_fraction_is_refused_in_an_inherited_dtype` (new, then changed) | As strict: only the point of interruption and the values changed |
| `test_requested_dtype_decides_the_rounding[None]` | The behavior changed on purpose, and the replacement is strict about the new one. It lacks a dtype that the program names and that equals the file's, which wrongly raised at the time of this review |
| `test_sharded_codecs.py` | Stricter: it passes, also writes, and compares every value |

## Replaced defect scripts

All five pass, with and without `--control`. None has lost an assertion.

| Script | Verdict |
| --- | --- |
| `s3_late_part_under_sse_kms_destroys_store` | As strict. It fails at eb2354f4, and now requires that a part was delayed |
| `s3_opening_after_upload_expiry_destroys_old_store` | Stricter: the opening must succeed. It fails at eb2354f4 for that reason. Keep the original too, which shows that an overwrite survives |
| `s3_versioned_bucket_hides_part_of_region_write` | As strict. Both versions pass at eb2354f4; the replacement gives mixed values under mutation |
| `s3_opening_reverts_write_of_another_tool` | As strict: under mutation, it shows the reverted write |
| `s3_interrupted_plan_overwrites_later_write` | As strict: only the request of the kill changed, and the script fails unless the kill happens. The mutation does not concern its nested locks |

## Readers

| Test | Verdict |
| --- | --- |
| `test_pinned_sources.py` | As strict about pins, but **narrower**: no case has validators, which nearly all servers send. With validators, six cases fail, by a `SourceChangedError` in the program: at the first read of a changed chunk, at an unchanged part of a rewritten shard, or after a chunk is restored. (Two of the six fail in a subprocess, whose exact error was not inspected.) The changelog states that change. The other cases pass with validators, and should run both ways |
| `test_index_of_a_shard_is_not_applied_to_its_next_version` | Same assertions, but **narrower**: the server has no validators. It passed in one run with them. With validators the result may be an error or the right values, and a case should require one of those |
| `test_one_read_does_not_combine_a_store_with_its_replacement` | Stricter |
| `test_dataset_without_chunks_keeps_its_values_in_every_chunking` | As strict, together with `test_update_by_another_program_is_detected`. The companion `test_append_by_another_program_is_no_change` appends with zarr-python, and so missed that xarray's append also rewrites the variables without that dimension |
| `test_copy_that_precedes_the_opening_is_accepted`, `test_copy_that_was_in_place_at_opening_is_accepted` | As strict: clearing `host_id` completes their simulation of another host |
| `test_inputs_of_a_fault_are_read_under_the_lock_of_xarray` | Stricter |
| `serve_directory`, `test_refused_mask_request_unmasks_no_value`, `xarray_properties/storing.py` | Only additions |
