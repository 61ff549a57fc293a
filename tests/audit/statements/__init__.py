"""The statements of random programs. Each module adds one family of them to ProgramGenerator."""
