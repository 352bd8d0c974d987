#!/usr/bin/env python3
"""Breaks one safety rule at a time in a scratch copy of the repository, and reports which checks notice.

Prints a Markdown table. Exits non-zero if a mutation survives, does not apply or does not compile.
The mutations exist only in mutations.toml, so no build of the product can contain one.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
SCRATCH_DIRECTORY = REPOSITORY / "target" / "mutations"
CHECK_TIMEOUT_SECONDS = 900

# The arguments of `cargo test` for each check. All of them are part of the test suite.
CHECKS = {
    "unit": ["-p", "twinlog-consensus", "-p", "twinlog-model", "--test", "replica"],
    "scripted": ["-p", "twinlog-consensus", "-p", "twinlog-model", "--test", "scripted"],
    "exhaustive": ["-p", "twinlog-consensus", "-p", "twinlog-model", "--test", "model_check", "short_scenarios"],
    "relays": ["-p", "twinlog-consensus", "-p", "twinlog-model", "--test", "relays", "route"],
    "walks": ["-p", "twinlog-consensus", "-p", "twinlog-model", "--test", "model_check", "random_walks"],
    "simulation": ["-p", "twinlog-sim", "--tests"],
    "transfers": ["-p", "twinlog-sim", "--test", "simulation", "transfers::"],
    "consumers": ["-p", "twinlog-sim", "--test", "simulation", "consumers::"],
    "backup": ["-p", "twinlog-sim", "--test", "simulation", "backups::"],
    "restore": ["-p", "twinlog", "--test", "process", "restore::recoveries"],
    "storage": ["-p", "twinlog-storage", "--tests"],
    "cas service": ["-p", "twinlog-cas-server", "--tests"],
    "processes": ["-p", "twinlog", "--test", "process", "faults::", "--", "--skip", "tools::"],
}
CORE_CHECKS = ["unit", "scripted", "exhaustive", "walks"]


class MutationError(Exception):
    """A mutation or a check could not be run."""


@dataclass(frozen=True)
class Mutation:
    """Replaces `old` by `new` in `file`, which is relative to crates/. Whitespace in `old` is insignificant."""

    name: str
    rule: str
    file: str
    old: str
    new: str
    uses_real_processes: bool

    def mutate_source(self) -> str:
        """Returns the mutated contents of the file."""
        source = (REPOSITORY / "crates" / self.file).read_text()
        pattern = r"\s*".join(re.escape(character) for character in "".join(self.old.split()))
        mutated, match_count = re.subn(pattern, lambda _: self.new, source)
        if match_count != 1:
            raise MutationError(f"{self.name}: `old` matches {match_count} times in {self.file}, expected 1")
        return mutated

    def list_checks(self) -> list[str]:
        """Returns the checks that run the mutated crate."""
        if self.file.startswith("twinlog-cas-server/"):
            return ["cas service"]
        if self.uses_real_processes:
            return ["processes"]
        if self.rule == "backup":
            return ["backup", "restore"]
        if self.rule == "consumers":
            return [self.rule]
        if self.rule.startswith("X"):
            return ["transfers"]
        if self.file.startswith("twinlog-storage/"):
            return ["storage", "simulation"]
        if self.file.startswith("twinlog-consensus/src/rollback_guard/"):
            return ["exhaustive", "relays", "simulation"]
        return CORE_CHECKS if self.file.startswith("twinlog-consensus/") else ["simulation"]


def copy_repository() -> None:
    """Copies the tracked files to the scratch directory, and keeps the build cache there."""
    for source_directory in ("crates", "testing"):
        shutil.rmtree(SCRATCH_DIRECTORY / source_directory, ignore_errors=True)
    listing = subprocess.run(["git", "ls-files"], cwd=REPOSITORY, check=True, capture_output=True, text=True)
    for path in listing.stdout.splitlines():
        (SCRATCH_DIRECTORY / path).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / path, SCRATCH_DIRECTORY / path)


def run_check(check: str) -> list[str]:
    """Returns the names of the tests of `check` that fail in the scratch directory."""
    command = ["cargo", "test", "--no-fail-fast", *CHECKS[check]]
    environment = {**os.environ, "CARGO_TARGET_DIR": str(SCRATCH_DIRECTORY / "target"), "RUST_BACKTRACE": "0"}
    with subprocess.Popen(
        command,
        cwd=SCRATCH_DIRECTORY,
        env=environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
    ) as process:
        try:
            output, _ = process.communicate(timeout=CHECK_TIMEOUT_SECONDS)
        except (subprocess.TimeoutExpired, KeyboardInterrupt) as error:
            os.killpg(process.pid, signal.SIGKILL)
            raise MutationError(f"check {check} did not finish: {error!r}") from error
    failed_tests: list[str] = re.findall(r"^test (\S+) \.\.\. FAILED$", output, re.MULTILINE)
    if not failed_tests and (process.returncode != 0 or not re.search(r"^test \S+ \.\.\. ok$", output, re.MULTILINE)):
        raise MutationError(f"check {check} could not be run:\n{output[-3000:]}")
    return sorted(failed_tests)


def run_mutation(mutation: Mutation) -> bool:
    """Prints the table row of `mutation`, and returns whether a check caught it."""
    path = SCRATCH_DIRECTORY / "crates" / mutation.file
    original = path.read_text()
    path.write_text(mutation.mutate_source())
    try:
        failures = {check: tests for check in mutation.list_checks() if (tests := run_check(check))}
    finally:
        path.write_text(original)
    example = next((f"`{tests[0].split('::')[-1]}`" for tests in failures.values()), "")
    print(f"| `{mutation.name}` | {mutation.rule} | {', '.join(failures) or 'SURVIVED'} | {example} |", flush=True)
    return bool(failures)


def run_mutations(mutations: list[Mutation]) -> bool:
    """Returns whether every mutation is caught. The checks must pass without a mutation first."""
    copy_repository()
    for check in CHECKS:
        if any(check in mutation.list_checks() for mutation in mutations) and (failed_tests := run_check(check)):
            raise MutationError(f"check {check} fails without a mutation: {', '.join(failed_tests)}")
    print("| Mutation | Rule | Caught by | One failing test |\n|---|---|---|---|", flush=True)
    results = [run_mutation(mutation) for mutation in mutations]
    return all(results)


def main() -> int:
    """Runs the mutations that the command line selects."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutations to run (default: all)")
    parser.add_argument("--dry-run", action="store_true", help="only check that each mutation still applies")
    parser.add_argument("--real-processes", action="store_true", help="run the fault tests on real processes instead")
    arguments = parser.parse_args()
    table = tomllib.loads(Path(__file__).with_name("mutations.toml").read_text())
    if unknown_names := [name for name in arguments.names if name not in table]:
        parser.error(f"unknown mutations {unknown_names}, expected some of {list(table)}")
    mutations = [
        Mutation(name=name, uses_real_processes=arguments.real_processes, **table[name])
        for name in arguments.names or table
    ]
    try:
        for mutation in mutations:
            mutation.mutate_source()
        return 0 if arguments.dry_run or run_mutations(mutations) else 1
    except MutationError as error:
        print(error, file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
