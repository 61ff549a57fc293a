# An epoch without a crash repeated side effects

- **Found by:** the [review of stragglers](../measurements/review-of-stragglers.md#effects-during-a-demotion), for a demotion. A sweep then showed it for joins and drains.
- **Symptom:** Tiles of a function with side effects ran twice, also on healthy hosts. Of 8 joins and 8 drains of a local cluster, during a loop of launches of 12 tiles of 50 ms, these repeated a tile:

  | | Release 0.4 | Before | After |
  | --- | --- | --- | --- |
  | Joins | 2 | 3 | 0 |
  | Drains | 8 | 8 | 0 |

- **Cause:** The leader inferred from heartbeats, up to a second old, that no such launch ran, and joins did not check at all. A drain waited for two cuts,
  during which the next launch began. A running tile whose shard moves is stopped, and a short launch is replayed in full.
- **Fix:** The leader requests a pause in its answer to the driver. The driver admits no new launch with side effects, and confirms the number of the request once
  the last one has committed. It resumes only when it has the view that the leader has. The count of effects in the nodes' heartbeats is deleted, so a loop
  of such launches now loses its slow host too.
- **A second cause:** With the later join, `test_returning_node_repeats_no_finished_tile` failed in 5 of 7 runs. A moved tile that ended in the 40 ms before its kill lost its result.
  A moved tile with effects now has 2 s to finish, and its result follows the shard.
- **Rejected:** Only letting running tiles finish does not cover a full replay. An unlimited
  wait for joins and drains would block `add_node` and use up a notice of preemption, so they wait 10 s, and a longer launch can repeat tiles as in release 0.4.
  An unlimited wait for every demotion would deadlock on a host that kills its transfers, because the launch cannot commit.
- **Cost:** One round trip to the driver before such an epoch. A client that cannot answer, as while a library holds the GIL, delays a join by up to 10 s.
  At first each join and drain waited anew for the same long launch, and a cycle of batch jobs took 124 s. A request now stays open until it is confirmed, so one launch causes one timeout.
- **Found in the review:** Two faults of the pause, each in all simulated seeds.
  - **Lost data, 10 of 10 seeds.** A demoted node got its shards back only after the running launch, even if every other node had got SIGTERM.
    Their drain had no receiver, and their kill lost committed arrays. Without a receiver, a return or a join no longer waits.
  - **Repeated effects, 20 of 20 seeds.** A drain requested the pause only after two cuts, so a launch of 7 s could begin shortly before the timeout.
    It now requests the pause first, and a driver whose oldest launch is paused reports that it has no uncommitted work.
- **Test:** `tests/simulation/test_effect_pause.py`.
- **Changed tests:** `test_join_repeats_no_finished_fast_tile` sets the wait to 0, so that its join still falls into the launch. The overlap check of that file
  compared the block index of a subtask with that of a block, which are in different grids, and so failed falsely once a join came later. It now compares tiles.
  It detects a new primary that does not wait for the old one in 61 of 150 seeds. The unit test of the deleted count is replaced by a simulated loop.
  The pause's messages shift the simulator's random numbers, so the second run of each regression seed omits them. Seeds 1152 and 1516 then fail as before, on the same
  arrays, if the checker's exemption is removed. The first run has the pause.
