# What `reorder down` knows about the nodes

## Problem

The command found nodes by the locks beside the connection file. A node without a visible lock, on another host or after a FUSE
remount, counted as saved, so the exit status was 0 although the node had failed. A test showed that with replaced lock files.

## Options

| Option | Finding | Verdict |
| --- | --- | --- |
| Read the marker files of all directories | Sees one host, and cannot tell a slow node from a dead one without the lock | No |
| The coordinators collect confirmations | They would have to outlive a save of up to 10 minutes, through elections | No |
| The command subscribes to each member before its request | One connection per node, relayed if necessary. A closed connection is a failure | Chosen |

A node with a subscriber keeps its endpoint open during the save, and ignores all other messages. Members with a temporary directory
promise nothing, so they are not asked. Without a leader the members are unknown, and the command stops the cluster and fails.
An evicted node is no member, so the leader's status names those that held a shard which no member has reported complete, and the command fails.
Locks are still awaited, but only so that the directories can be used again.
