"""A client that lists and downloads published arrays beside the driver, and never launches."""
