"""Runs the code blocks of the manual, and checks its references against the code."""

import dataclasses
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import click
import pytest
from markdown_it import MarkdownIt

import reorder as ro
from reorder.cli import main
from reorder.driver.settings import Settings

ROOT = Path(__file__).resolve().parents[2]
MANUAL_PAGES = sorted((ROOT / "docs").rglob("*.md"))
PAGES = [ROOT / "README.md", *MANUAL_PAGES]
CORE_COUNT = 2

EXPECTED_OUTPUT = re.compile(r"^\s*print\(.*\)  # ([-\d\[({].*|\w+)$", re.MULTILINE)
"""A comment after print that is a value, as opposed to prose, must be a line of the output."""
LOCAL_COMMAND = re.compile(r"reorder (up .*--detach.*|status( --json)?|down|demo( --nodes \d+)?)")
"""Commands that end by themselves, and need no other host and no input file."""


def get_blocks(page, *languages):
    tokens = MarkdownIt().parse(page.read_text())
    return [token for token in tokens if token.type == "fence" and token.info in languages]


def get_shell_blocks(page):
    """Return the commands of each shell block, without comments."""
    return [
        [line for text in block.content.splitlines() if (line := text.partition("#")[0].strip())]
        for block in get_blocks(page, "sh", "bash")
    ]


def get_local_commands(page):
    blocks = [block for block in get_shell_blocks(page) if all(map(LOCAL_COMMAND.fullmatch, block))]
    return [command for block in blocks for command in block]


def parametrize_pages(pages):
    return pytest.mark.parametrize("page", pages, ids=lambda page: page.name)


def run_command(arguments, directory):
    """Run on a few cores, which keeps default clusters small, and with directory as the home directory."""
    cores = sorted(os.sched_getaffinity(0))
    selected_cores = {cores[(os.getpid() + offset) % len(cores)] for offset in range(CORE_COUNT)}
    environment = os.environ | {
        "HOME": str(directory),
        "MPLBACKEND": "agg",
        "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
    }
    environment.pop("REORDER_CONNECTION_FILE", None)
    command = ["taskset", "--cpu-list", ",".join(map(str, selected_cores)), *arguments]
    return subprocess.run(
        command, cwd=directory, env=environment, capture_output=True, text=True, timeout=240
    )


@pytest.mark.long
@parametrize_pages([page for page in PAGES if get_blocks(page, "python")])
def test_python_blocks_run(page, tmp_path):
    source = ""
    for block in get_blocks(page, "python"):
        # The padding gives each line the number that it has in the page.
        source += "\n" * (block.map[0] + 1 - source.count("\n")) + block.content
    script = tmp_path / f"{page.stem}_page.py"
    script.write_text(source)
    result = run_command([sys.executable, str(script)], tmp_path)
    assert result.returncode == 0, result.stderr
    assert "Traceback" not in result.stderr
    remaining_lines = iter(result.stdout.splitlines())
    for expected in EXPECTED_OUTPUT.findall(source):
        assert expected in remaining_lines, result.stdout


@parametrize_pages([page for page in PAGES if get_local_commands(page)])
def test_local_shell_blocks_run(page, tmp_path):
    try:
        for command in get_local_commands(page):
            result = run_command(shlex.split(command), tmp_path)
            assert result.returncode == 0, result.stderr
    finally:
        if (tmp_path / ".reorder" / "connection.json").exists():
            run_command(["reorder", "down"], tmp_path)


@parametrize_pages([page for page in PAGES if get_shell_blocks(page)])
def test_commands_and_options_exist(page):
    for line in (line for block in get_shell_blocks(page) for line in block):
        if match := re.search(r"(?:^| )reorder ([a-z]+)(.*)", line):
            command = main.get_command(click.Context(main), match[1])
            if isinstance(command, click.Group):
                command = command.get_command(click.Context(command), match[2].split()[0])
            assert command is not None, line
            options = {name for option in command.params for name in (*option.opts, *option.secondary_opts)}
            assert set(re.findall(r" (--[a-z-]+)", match[2])) <= options, line
        elif match := re.match(r"make (\w+)", line):
            assert f"\n{match[1]}:" in (ROOT / "Makefile").read_text()


@parametrize_pages([*PAGES, ROOT / "CHANGELOG.md"])
def test_links_resolve(page):
    tokens = MarkdownIt().enable("table").parse(page.read_text())
    links = [
        child.attrs["href"] for token in tokens for child in token.children or () if "href" in child.attrs
    ]
    broken_links = []
    for link in (link for link in links if "://" not in link):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in get_anchors(target)):
            broken_links.append(link)
    assert broken_links == []


def get_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_readme_lists_every_page():
    text = (ROOT / "README.md").read_text()
    assert [page.name for page in MANUAL_PAGES if f"({page.relative_to(ROOT)})" not in text] == []


def test_known_issues_name_the_files_with_expected_failures():
    listed_paths = re.findall(r"\]\(\.\./(tests/[^)]+)\)", (ROOT / "docs/known-issues.md").read_text())
    paths = [
        path
        for path in (ROOT / "tests").rglob("test_*.py")
        if re.search(r"mark\.xfail|@parametrize_trigger\(", path.read_text())
    ]
    assert set(listed_paths) == {str(path.relative_to(ROOT)) for path in paths}


def test_api_reference_is_complete(client):
    names = [
        *ro.__all__,
        *client.get_stats(),
        *vars(ro.Client).keys() - {"session"},  # It is internal.
        *vars(ro.Fault),
        *(field.name for record in (Settings, ro.Fault) for field in dataclasses.fields(record)),
    ]
    documented_names = re.findall(r"`(\w+)[`(]", (ROOT / "docs/reference/api.md").read_text())
    assert {name for name in names if not name.startswith("_")} - set(documented_names) == set()
