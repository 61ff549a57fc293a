# The versions of a large archive filled the catalog (partly open)

**Found by** a test of limits, which opened 25 variables of 350,000 maps in a model of GCS. The next sync raised `ClusterMemoryError` and rolled back an unrelated call.

**Cause.** The description of an array in a bucket held a hash of the name and of the version of each object, 16 bytes in all. The catalog holds 128 MiB, or 8.4 million chunks.

**Fix.** A dense array of 1,024 or more objects keeps 4 bytes of each version's hash, by position. That archive now takes 35 MB, and a launch sends each node a quarter of the bytes.

**Cost.** One changed chunk in 4 billion has the hash of its old version, and is not detected.

**Open.** The limit is now 33 million chunks, whose listing takes the client about 20 minutes. Three ways to remove it were considered, and none was built:

| Option | Problem |
| --- | --- |
| Keep the latest time of modification instead | S3 dates a multipart upload by its beginning, and in whole seconds |
| One digest per range of keys | Each read needs a listing, and the program's own update of one chunk invalidates its neighbors |
| Omit the table from the stored description | A later client could not recover the array, and `publish` would store its values |

**Tests.** `test_change_of_each_file_is_detected_with_versions_by_position`, and `test_archive_with_many_chunks_fits_in_the_catalog`, whose control needs the fix and whose trigger is an expected failure.
