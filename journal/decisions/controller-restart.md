# A controller of batch jobs that may crash

## Problem

The controller was the parent of the coordinators' launcher, so its death ended the cluster. No single crash may lose committed data.

## Who owns the coordinators

| Option | Verdict |
| --- | --- |
| The controller, with a launcher that outlives it | The next controller would have to take over the launcher's socket, and something must still end the launcher |
| A supervisor process above the controller | Its death is the same single crash |
| The user's process, as in `LocalCluster` | Chosen. The death of that process ends the cluster in any case, and the last checkpoint needs one implementation |

Each coordinator has its own launcher, so a launcher's death is the crash of one replica. Restarting a shared one from the logs was rejected: three replicas
that restart at once need their disks to be intact, another cluster's start removes an unlocked temporary directory, and a suspended owner would miss the
nodes' `death_timeout`.

The controller cancels the jobs when the coordinators have exited, and at no other time. That one rule covers `close()`, the owner's death and
`reorder down`, and it orders the cancellation after the last checkpoint without a message. The controller ignores SIGTERM: a logout signals the
owner too, and the queued jobs must still be cancelled then.

## What survives a crash

A step changes only the table, writes it, and then starts the commands that the table calls for. A restart therefore needs no code of its own for a
drain. Two commands are not simply repeated:

| Command | After a restart |
| --- | --- |
| A submission | It counts as unconfirmed. For 2 minutes each listing searches for the cluster's token, and an unknown job that joins is adopted at any time. A duplicate is cancelled or drained as surplus |
| The cancellation of a former member | It is decided again, because the other copies may have been lost meanwhile |

The token is in `--comment` on Slurm and in a variable on PBS. The job's name is the user's choice, and two notebooks share the default. A directive
of the user replaces the token, and such a job is found only when it joins. The search on PBS has met no real server.

The history of failures is not saved, so a restart admits up to twice the target of further replacements.
