"""The coordinators of a BatchCluster, on the user's host."""

from contextlib import suppress

from reorder.coordinator.admin import get_status
from reorder.coordinator.config import ClusterSettings
from reorder.deploy.addresses import get_bind_host
from reorder.deploy.host import start_coordinator
from reorder.deploy.launcher import Launcher
from reorder.deploy.local_servers import COORDINATOR_NAMES
from reorder.errors import ClusterError
from reorder.transport.address import format_address
from reorder.transport.credentials import ConnectionInfo, Credentials

STARTUP_TIMEOUT = 60.0


class CoordinatorLauncher(Launcher):
    """Launches the first coordinator, and owns a launcher for each other one.

    A server dies with its launcher, so a shared one would be a single point of failure.
    """

    def __init__(self) -> None:
        self._peers: list[Launcher] = []
        super().__init__(None)

    def get_launcher_pids(self) -> list[int]:
        return [launcher.pid for launcher in (self, *self._peers)]

    def start_coordinators(self, host: str, settings: ClusterSettings) -> ConnectionInfo:
        """Return once they have a leader. data_directory has the directory of each, or a link to it."""
        for name in COORDINATOR_NAMES[1:]:
            self._peers.append(peer := Launcher(None))
            (self.data_directory / name).symlink_to(peer.data_directory / name)
        launchers = [self, *self._peers]
        addresses = [format_address(host, item.reserve_port(get_bind_host(host))) for item in launchers]
        connection = ConnectionInfo(addresses, Credentials.generate())
        for launcher, name, address in zip(launchers, COORDINATOR_NAMES, addresses, strict=True):
            start_coordinator(launcher, name, connection, address, settings, bootstrap=True)
        get_status(connection, STARTUP_TIMEOUT)
        return connection

    def register_standby(self, pid: int) -> None:
        """Raise ClusterError only if every launcher has exited."""
        is_registered = False
        for register in (super().register_standby, *(peer.register_standby for peer in self._peers)):
            with suppress(ClusterError):
                register(pid)
                is_registered = True
        if not is_registered:
            raise ClusterError("the launchers of the coordinators have exited")

    def close(self) -> None:
        super().close()
        for peer in self._peers:
            peer.close()
