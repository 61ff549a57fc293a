"""Two private network namespaces, joined only by a virtual Ethernet pair."""

import shutil
import subprocess

import pytest

ADDRESSES = ("10.201.0.1", "10.201.0.2")


class NetworkNamespace:
    """Exists as long as its processes do, so nothing is left behind."""

    def __init__(self):
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo ready; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        holder.stdout.readline()
        self.pid = holder.pid
        self.processes = [holder]
        self.prefix = ["nsenter", f"--net=/proc/{self.pid}/ns/net"]

    def run_ip(self, arguments):
        subprocess.run([*self.prefix, "ip", *arguments.split()], check=True)

    def start_process(self, command, **options):
        self.processes.append(subprocess.Popen([*self.prefix, *command], **options))
        return self.processes[-1]

    def close(self):
        for process in self.processes:
            with process:
                process.kill()


def require_namespaces():
    probe = ["unshare", "--net", "ip", "link", "add", "type", "veth"]
    if not all(map(shutil.which, ["unshare", "nsenter", "ip", "nft"])) or subprocess.run(probe).returncode:
        pytest.skip("needs ip, nft and the permission to create network namespaces")


@pytest.fixture
def namespace_pair():
    require_namespaces()
    pair = NetworkNamespace(), NetworkNamespace()
    try:
        pair[0].run_ip(f"link add name veth type veth peer name veth netns {pair[1].pid}")
        for namespace, address in zip(pair, ADDRESSES, strict=True):
            namespace.run_ip(f"address add {address}/24 dev veth")
            namespace.run_ip("link set veth up")
            namespace.run_ip("link set lo up")
        yield pair
    finally:
        for namespace in pair:
            namespace.close()
