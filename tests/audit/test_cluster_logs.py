"""A failure report must contain the server logs, although the cluster's directory has been removed."""

FAILING_TEST = """
import reorder as ro

def test_failure():
    with ro.LocalCluster(nodes=1, executors_per_node=1) as cluster:
        with open(cluster.node_directories[0] / "process.log", "a") as log:
            log.write("last log line".upper())
    assert False
"""


def test_failure_report_contains_the_logs_of_a_closed_cluster(pytester, request):
    pytester.makepyfile(FAILING_TEST)
    result = pytester.runpytest_subprocess(
        "-p", "tests.cluster_logs", f"-opythonpath={request.config.rootpath}"
    )
    result.assert_outcomes(failed=1)
    result.stdout.fnmatch_lines(["*Server log *node-0/process.log*", "*LAST LOG LINE*"])
