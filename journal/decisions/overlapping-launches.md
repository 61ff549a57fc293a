# Two large launches in the window

## Problem

On 467 machines, five steps of computing took 9 s, against 3 s of work per core ([table](../measurements/where-the-time-goes.md)). The window held a
quarter of the arenas, 0.95 times the data, and each result is 1.0 times the data. So each launch ran alone, and every machine waited for the last one.

## Decision

The dispatched launches may take 2.5 times the bytes of the largest one, if that much is free in the arenas now and in the storage once everything
has its backups. Free means 90% of the arenas, less committed data with its backups, uncommitted data once, and the cache.
