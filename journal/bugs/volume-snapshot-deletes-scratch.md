# A cluster on the snapshot of a volume deleted the scratch of its original

- **Found by:** a script that repeats the documented limit with loop devices.
- **Cause:** The owner of an array in scratch was identified by inode metadata, which a copy of the block device keeps.
- **Fix:** The id also covers the host name and the mount point. The directory's own path would make a rename leak its arrays.
- **Remains:** A clone on a host with the same name, at the same mount point, is the original in all that a process can observe. A generation number in scratch does not help, because the clone can delete before the original runs again.
- **Cost:** After the upgrade, or a start on another host, the arrays that were in scratch before are not deleted.
- **Test:** `test_directory_with_the_same_inodes_on_another_mount_has_another_id`.
