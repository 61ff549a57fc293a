"""The live dashboard and its report. A client that never opens them imports only the module history."""
