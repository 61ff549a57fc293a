"""Change detection and atomic publication on a POSIX file system."""
