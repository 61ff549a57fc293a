"""Record and check one history: one local cluster, one fault schedule and one seed."""

import contextlib
import json
import multiprocessing
import subprocess
import sys
import time
import traceback
from concurrent.futures import ProcessPoolExecutor

import reorder as ro
from tests.audit.checker import Tolerance, check_history
from tests.audit.driver_process import REPOSITORY_DIRECTORY, DriverProcess
from tests.audit.history import HistoryWriter, read_history
from tests.audit.injector import Injector
from tests.audit.profiles import PROFILES
from tests.audit.schedules import SCHEDULES


@contextlib.contextmanager
def run_reader(injector):
    """The last download is recorded before the process is killed, so that one that hangs is a violation."""
    command = [
        sys.executable,
        "-m",
        "tests.audit.reader",
        injector.cluster.address,
        injector.driver.history_path,
    ]
    with subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY) as process:
        try:
            injector.driver.wait_for_event(lambda event: event["type"] == "download")
            yield
            injector.driver.wait_for_event(lambda event: event["type"] == "download")
        finally:
            process.kill()


def run_schedule(injector, schedule, duration):
    injector.driver.start()
    injector.wait_until_healthy()
    with run_reader(injector) if schedule.has_reader else contextlib.nullcontext():
        deadline = time.monotonic() + duration
        while True:
            schedule.run_round(injector)
            injector.wait_until_healthy()
            if time.monotonic() > deadline:
                break
    injector.driver.stop()


def run_trial(directory, schedule_name, mode, has_hosts, seed, duration):
    """Run rounds of the schedule for duration seconds, at least one. Logs and history stay in directory."""
    arguments = directory, schedule_name, mode, has_hosts, seed, duration
    if SCHEDULES[schedule_name].requires_namespace:
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            pool.submit(record_history, *arguments).result()
    else:
        record_history(*arguments)
    return check_history(read_history(directory / "history.jsonl"), SCHEDULES[schedule_name].tolerance)


def record_history(directory, schedule_name, mode, has_hosts, seed, duration):
    schedule, history_path = SCHEDULES[schedule_name], directory / "history.jsonl"
    retry_timeout = 10 if schedule.tolerance >= Tolerance.VOLATILE_LOSS else 90
    with (
        contextlib.closing(HistoryWriter(history_path)) as history,
        schedule.open_cluster(schedule, directory, has_hosts, seed) as (cluster, store_location),
    ):
        scratch_options = (
            {"scratch": f"{directory}/scratch"} if "scratch" in PROFILES[schedule.profile] else {}
        )
        arguments = {
            "address": cluster.address,
            "mode": mode,
            "seed": seed,
            "profile": schedule.profile,
            "options": json.dumps(schedule.options | scratch_options),
            "size": schedule.size,
            "shared-directory": directory,
            "store-location": store_location,
            "retry-timeout": retry_timeout,
        }
        driver = DriverProcess(history_path, [f"--{name}={value}" for name, value in arguments.items()])
        injector = Injector(cluster, driver, history, seed, directory, schedule.memory_limit)
        try:
            run_schedule(injector, schedule, duration)
        except Exception:
            history.write_event("violation", message=f"hang: {traceback.format_exc(limit=-1)}")
            with contextlib.suppress(ro.ClusterError):
                (directory / "status.txt").write_text(str(cluster.get_status()))
        finally:
            driver.kill()
            injector.save_logs()
