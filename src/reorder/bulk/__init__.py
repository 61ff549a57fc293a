"""Data connections: encrypted reads of leased blocks, outside the event loop."""
