# A drained node that was killed in its final save failed the cluster's close

`test_drain_of_the_only_copies_succeeds_only_after_their_handover[4]` failed once in CI: `LocalCluster.close` raised "did not save or
hand over all committed blocks" for a node whose drain had succeeded.

`drain_node` returns once the node may be killed, and the test kills it. A drained node still saves its blocks, in case it returns, and
wrote the `save-started` marker before that. The kill arrived between the marker and the end of the save, so the launcher counted a
failed save. No block depended on it. A drained node now writes no marker. The regression test kills the node at its first segment
write, and failed before the change.
