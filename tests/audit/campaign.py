"""Run the audit: every fault schedule on local clusters, or one history on an existing cluster.

With --address nothing is injected: cause faults from outside, and say with --tolerance what they may cost.
Histories and logs of trials with a violation stay in the output directory.
"""

import argparse
import contextlib
import itertools
import multiprocessing
import os
import random
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from tests.audit import planted_bugs
from tests.audit.checker import Report, Tolerance, add_checker_arguments, check_history, print_report
from tests.audit.driver_process import DriverProcess, HangError
from tests.audit.history import HistoryWriter, read_history
from tests.audit.profiles import PROFILES
from tests.audit.schedules import LARGE_SCALE_SCHEDULES, SCHEDULES
from tests.audit.trial import run_trial

MODES = ("precise", "deferred")
MAX_SEARCH_TRIALS = 8


def run_local_trial(output_directory, schedule_name, mode, has_hosts, seed, duration):
    directory = output_directory / f"{schedule_name}-{mode}-{'hosts' if has_hosts else 'shared'}-{seed}"
    directory.mkdir()
    report = run_trial(directory, schedule_name, mode, has_hosts, seed, duration)
    return directory, report


def search_planted_bug(output_directory, bug_name, duration):
    """Return a line about the first history that shows the bug, or None. Call this in a new process."""
    os.environ[planted_bugs.VARIABLE_NAME] = bug_name
    schedule_name, mode = (planted_bugs.PLANTED_BUGS | planted_bugs.SLOW_PLANTED_BUGS)[bug_name]
    (output_directory := output_directory / bug_name).mkdir()
    for seed in range(MAX_SEARCH_TRIALS):
        directory, report = run_local_trial(output_directory, schedule_name, mode, False, seed, duration)
        if report.violations:
            return f"found in history {seed + 1}: {report.violations[0].splitlines()[0][:150]}"
        shutil.rmtree(directory)
    return None


def search_planted_bugs(arguments):
    """Return whether every bug was found."""
    names = arguments.planted_bugs or [*planted_bugs.PLANTED_BUGS, *planted_bugs.SLOW_PLANTED_BUGS]
    context, is_complete = multiprocessing.get_context("spawn"), True
    with ProcessPoolExecutor(arguments.jobs, context, max_tasks_per_child=1) as pool:
        futures = {
            pool.submit(search_planted_bug, arguments.output, name, arguments.duration): name
            for name in names
        }
        for future in as_completed(futures):
            print(f"{futures[future]}: {future.result() or 'NOT FOUND'}", flush=True)
            is_complete &= future.result() is not None
    return is_complete


def list_trials(arguments):
    """Return (seed, mode, has_hosts, schedule name) tuples."""
    seeds = range(arguments.seed, arguments.seed + arguments.repeats)
    if not arguments.sample:
        return list(itertools.product(seeds, arguments.modes, (False, True), arguments.schedules))
    generator = random.Random(arguments.seed)
    trials = [
        (seed, mode, generator.random() < 0.5, name)
        for seed in seeds
        for name in arguments.schedules
        for mode in (
            arguments.modes if name in LARGE_SCALE_SCHEDULES else [generator.choice(arguments.modes)]
        )
    ]
    return sorted(trials, key=lambda trial: trial[3] not in LARGE_SCALE_SCHEDULES)


def run_local_campaign(arguments):
    trials = list_trials(arguments)
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(arguments.jobs, context, max_tasks_per_child=1) as pool:
        futures = [
            pool.submit(
                run_local_trial, arguments.output, name, mode, has_hosts, trial_seed, arguments.duration
            )
            for seed, mode, has_hosts, name in trials
            for trial_seed in [random.Random(f"{seed}{mode}{has_hosts}{name}").randrange(10**6)]
        ]
        for future in as_completed(futures):
            yield future.result()


def run_remote_trial(arguments, mode):
    directory = arguments.output / f"{mode}-{arguments.seed}"
    directory.mkdir()
    history_path, generator = directory / "history.jsonl", random.Random(arguments.seed)
    names = ["address", "seed", "size", "profile", "options"] + ["shared_directory"] * bool(
        arguments.shared_directory
    )
    options = [f"--{name.replace('_', '-')}={getattr(arguments, name)}" for name in names]
    driver = DriverProcess(history_path, [*options, f"--mode={mode}"])
    with contextlib.closing(HistoryWriter(history_path)) as history:
        try:
            for _ in range(arguments.driver_kills):
                driver.start()
                driver.wait_for_batch()
                time.sleep(arguments.duration / (arguments.driver_kills + 1) * generator.uniform(0.8, 1.2))
                driver.kill()
                history.write_event("fault", kind="kill_driver")
            duration = arguments.duration / (arguments.driver_kills + 1)
            driver.start(f"--duration={duration}")
            driver.wait_for_exit(duration + 180)
        except HangError as error:
            history.write_event("violation", message=f"hang: {error}")
        finally:
            driver.kill()
    tolerance = Tolerance[arguments.tolerance.upper()]
    return directory, check_history(read_history(history_path), tolerance, arguments.stall_timeout)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, help="directory; by default a new temporary one")
    parser.add_argument("--modes", nargs="+", choices=MODES, default=MODES)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--duration", type=float, default=20, help="seconds of faults per history")
    local = parser.add_argument_group("local clusters")
    local.add_argument("--schedules", nargs="+", choices=SCHEDULES, default=list(SCHEDULES))
    local.add_argument("--repeats", type=int, default=1, help="seeds per schedule, mode and host labelling")
    local.add_argument("--jobs", type=int, default=2, help="concurrent clusters, of about 2.5 cores each")
    local.add_argument(
        "--sample",
        action="store_true",
        help="one random host labelling, and one random mode except for the large-scale schedules",
    )
    local.add_argument("--planted-bugs", nargs="*", help="search for these planted bugs, or for all, instead")
    remote = parser.add_argument_group("an existing cluster")
    remote.add_argument("--address", type=lambda path: Path(path).absolute(), help="connection file")
    remote.add_argument("--size", type=int, default=800, help="array rows and columns; a multiple of 100")
    remote.add_argument("--profile", choices=PROFILES, default="mixed")
    remote.add_argument("--options", default="{}", help="JSON keywords of reorder.connect")
    remote.add_argument("--driver-kills", type=int, default=0)
    remote.add_argument("--shared-directory", help="enables to_zarr; must be the same on every node")
    add_checker_arguments(remote)
    return parser.parse_args()


def run_campaign():
    arguments = parse_arguments()
    arguments.output = (arguments.output or Path(tempfile.mkdtemp(prefix="reorder-audit-"))).absolute()
    arguments.output.mkdir(parents=True, exist_ok=True)
    if arguments.planted_bugs is not None:
        sys.exit(not search_planted_bugs(arguments))
    if arguments.address:
        results = (run_remote_trial(arguments, mode) for mode in arguments.modes)
    else:
        results = run_local_campaign(arguments)
    total = Report()
    for directory, report in results:
        print(
            f"{'FAIL' if report.violations else 'ok  '} {directory.name}: {report.counts['statements']} "
            f"statements, longest stall {report.longest_stall:.1f} s",
            *report.violations[:3],
            sep="\n    ",
            flush=True,
        )
        total.counts += report.counts
        total.counts["histories"] += 1
        total.longest_stall = max(total.longest_stall, report.longest_stall)
        total.violations += [f"{directory}: {text.splitlines()[0][:200]}" for text in report.violations]
        if not report.violations and not arguments.address:
            shutil.rmtree(directory)
    print_report(total)
    sys.exit(bool(total.violations))


if __name__ == "__main__":
    run_campaign()
