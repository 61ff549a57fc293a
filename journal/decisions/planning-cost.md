# The cost of planning

At 350,000 maps, ordinary programs evicted nodes, leaked memory or took quadratic time. Profiles showed one shape: something of the size of the
archive (patches, runs of a grid, indices) was visited, hashed or sent once per task, tile or slab.

## Patches

The first guess was that one `Overlay` had 10,000 patches, and needed an index. It had 48: longer ones are folded into a `Graph`, as a chain of 208 steps.

| Option | Result |
| --- | --- |
| Keep all patches in the tree | Not built. Each assignment traverses the tree about eight times, and each use of the array copies it |
| Merge into the last step after folding, if no new step reads it | 10,000 stored maps work. `x[i - 1] + x[i + 1]` is folded by itself first, and reads that step, so the chain remained: 332 s for 3,000 maps |
| A view drops the patches that it does not reach, and an assignment extends the last step unless another graph has it (chosen) | 0.5 s for the same 3,000 maps |

## Long grids

A tuple does not keep its hash, so each hit of an `lru_cache` cost 5 ms for 300,000 runs.

| Option | Result |
| --- | --- |
| A compact form for one element per block | Not built. It changes a format, and does nothing for the grid of a mask |
| A subclass of `tuple` with a cached hash | Not built. msgspec decodes plain tuples, and equal copies are still compared |
| A cache by identity that is bounded by runs | Not built. A stage with three long partitions would evict them in turn |
| A cache by identity that drops what nothing else refers to (chosen) | The time per block is constant, and the last few partitions stay |

Facts about an expression, such as its node types and its read grid, are kept in weak dictionaries. That needs nodes that the garbage collector tracks.

## Heartbeats

| Option | Result |
| --- | --- |
| Only pause between admissions | Kept, so that messages are handled. It does not bound one task |
| Enumerate reads in a generator | Not built. Memory estimates, costs and signatures traverse expressions too, and each new traversal would have to yield |
| Bound the regions of a task by their boxes | Not built. A task would wait for blocks that it does not read, which may have been released |
| Plan on a thread | Not built. It costs a handoff per task, and makes the simulator nondeterministic |
| A signal of wall time | Built, and replaced before its use: it would also interrupt each long system call every 50 ms |
| A signal of user time, whose handler acts only in planning, scheduling and transfers (chosen) | A step of 7 s evicts no node. Without the handler it does |

One call into compiled code, such as decoding a descriptor without payloads, cannot be interrupted. `MAX_LAUNCH_TERMS` bounds that.
