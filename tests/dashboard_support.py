"""Reads the dashboard as a browser does, and builds the summary of a cluster that does not exist."""

import json
import random
import time
from urllib.request import ProxyHandler, build_opener

from msgspec.structs import replace

from reorder.dashboard.history import EpochEvent
from reorder.dashboard.snapshot import take_snapshot
from reorder.dashboard.summary import build_summary, summarize_variables
from reorder.deploy.batch.state import Job, JobTable, Phase
from reorder.protocol.coordination import MemberStatus
from tests.support import wait_until

HOSTILE_TEXT = "</script><img src=x onerror=\"document.title='injected'\"><!--$summary \udcff"


def open_url(url):
    return build_opener(ProxyHandler({})).open(url, timeout=30)


def fetch_summary(link):
    with open_url(link + "summary.json") as response:
        return json.load(response)


def wait_for_summary(link, predicate):
    summaries = []
    wait_until(lambda: summaries.append(fetch_summary(link)) or predicate(summaries[-1]))
    return summaries[-1]


def build_large_summary(client, cluster, node_count):
    """Return the summary of client, with node_count nodes in batch jobs of 50 in place of its own."""
    snapshot, status, now = take_snapshot(client.session, client._history), cluster.get_status(), time.time()
    generator, template = random.Random(0), status.members[0]
    members = [
        replace(
            template.member,
            node_id=f"node-{index}",
            host=f"rack{index // 40}-{index % 40}",
            executor_count=32,
            memory_bytes=128 << 30,
            job_id=str(4100 + index // 50),
        )
        for index in range(node_count + 1)
    ]
    lost = members.pop()
    fractions = [0.95 if index % 170 == 99 else generator.uniform(0.3, 0.7) for index in range(node_count)]
    status.members = [
        MemberStatus(
            member,
            4.0 if index == 333 else 0.2,
            status.epoch,
            template.metrics | {"running_tasks": 31, "memory_used_bytes": fraction * member.memory_bytes},
        )
        for index, (member, fraction) in enumerate(zip(members, fractions, strict=True))
    ]
    jobs = [
        Job(str(4100 + index), 50, now, Phase.SERVING, "RUNNING", "", now - 3000, 7200 + 300 * index)
        for index in range(node_count // 50)
    ]
    snapshot = snapshot._replace(
        members=tuple(members),
        epochs=[EpochEvent(snapshot.time, f"evicted {lost.node_id} (connection closed)", [lost], 0)],
    )
    table = JobTable([*jobs, Job("4200", 50, now, state="PENDING", reason="Priority")])
    return build_summary(
        snapshot, status, table, client.get_faults(), summarize_variables(snapshot.values, {})
    )
