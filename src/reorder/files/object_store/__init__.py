"""Change detection and restartable publication in stores without an atomic rename, such as S3."""
