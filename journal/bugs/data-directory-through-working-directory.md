# A data directory with `..` depended on the working directory

- **Found by:** an unconfirmed lead.
- **Symptom:** After `reorder up --data-directory ../data` and a rename of the working directory, the connection file's link dangled, and
  `reorder down` reported a failed save although the blocks were saved. With `-c` naming that directory's own `connection.json` by
  another spelling, `up` failed with "already exists".
- **Cause:** `Path.absolute` keeps `..`, and the two paths were compared as text.
- **Fix:** The launcher resolves the path once, and the comparison resolves the parents.
- **Failed attempts:** None.
- **Cost:** `LocalCluster.data_directory` and `address` no longer keep the symbolic links of the argument.
- **Test:** `test_relative_data_directory_outlives_the_working_directory`.
