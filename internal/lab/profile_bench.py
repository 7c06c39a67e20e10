"""Run `chunksched bench` on Linux, and print where the time of each phase goes.

Usage: profile_bench.py BINARY SCENARIO

A role's figures are in processes: "user 9.1" means that 9.1 of its threads ran
in user mode on average. "runnable" counts threads that waited for a core, and
"disk" those in an uninterruptible wait. The bench itself is the role "bench".
"""

import json
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_SECONDS = 4
TICKS_PER_SECOND = 100
ROLES = ("worker", "gateway", "scheduler")
# A phase starts with the progress line of bench that contains its key.
PHASES = {" loading ": "load", " sending ": "serve", " checking ": "check"}


class Sampler(threading.Thread):
    """Adds up the seconds that the threads of a process tree spend in each state."""

    def __init__(self, root_pid: int) -> None:
        super().__init__(daemon=True)
        self.root_pid = root_pid
        self.phase = "start"
        self.durations: defaultdict[str, float] = defaultdict(float)
        self.seconds: defaultdict[tuple[str, str, str], float] = defaultdict(float)
        self.counters: dict[tuple[str, str], float] = {}

    def run(self) -> None:
        previous = time.monotonic()
        while True:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            phase, now = self.phase, time.monotonic()
            self.durations[phase] += now - previous
            for pid, role in self.list_processes():
                with suppress(OSError):  # The process has ended.
                    self.sample_process(pid, (phase, role), now - previous)
            previous = now

    def list_processes(self) -> Iterable[tuple[int, str]]:
        yield self.root_pid, "bench"
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if int(read_stat(process)[1]) == self.root_pid:
                    arguments = (process / "cmdline").read_text().split("\0")
                    yield (
                        int(process.name),
                        next((r for r in ROLES if r in arguments), "other"),
                    )

    def sample_process(self, pid: int, key: tuple[str, str], interval: float) -> None:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            stat = read_stat(thread)
            totals = {
                "user": int(stat[11]) / TICKS_PER_SECOND,
                "kernel": int(stat[12]) / TICKS_PER_SECOND,
                "runnable": int((thread / "schedstat").read_text().split()[1]) / 1e9,
            }
            for state, total in totals.items():
                self.seconds[*key, state] += total - self.counters.get(
                    (thread.name, state), 0
                )
                self.counters[thread.name, state] = total
            self.seconds[*key, "disk"] += interval * (stat[0] == "D")


def read_stat(directory: Path) -> list[str]:
    """Return the fields of a stat file that follow the command's name."""
    return (directory / "stat").read_text().rpartition(")")[2].split()


def format_quantiles(values: Iterable[float], *quantiles: float) -> str:
    ordered = sorted(values) or [float("nan")]
    return "/".join(f"{ordered[round(q * (len(ordered) - 1))]:.4g}" for q in quantiles)


def print_load(history: Path) -> None:
    """Print when the workers finished the initial load, from its first submission."""
    budgets: dict[str, float] = {}
    sizes: Counter[str] = Counter()
    first: dict[str, float] = {}
    last: dict[str, float] = {}
    submissions: list[float] = []
    with history.open() as lines:
        for event in map(json.loads, lines):
            if "answers" in event:
                break
            if worker := event.get("worker"):
                budgets[worker["name"]] = worker["download_budget"]
            elif "submission" in event:
                submissions.append(event["t"] / 1e6)
            elif transfer := event.get("origin") or event.get("peer"):
                name = transfer["worker"]
                sizes[name] += transfer["bytes"]
                last[name] = event["t"] / 1e6 - submissions[0]
                first.setdefault(name, last[name])
    order = sorted(last.keys() & budgets.keys(), key=last.__getitem__)
    boundary = len(order) * 9 // 10
    times = format_quantiles((last[name] for name in order), 0.5, 0.9, 1)
    print(f"load: done p50/p90/last {times} s")
    for label, names in (
        ("first 90%", order[:boundary]),
        ("last 10%", order[boundary:]),
    ):
        size, link, start, end = (
            sum(map(get_value, names)) / len(names)
            for get_value in (
                sizes.__getitem__,
                lambda n: sizes[n] / budgets[n],
                first.__getitem__,
                last.__getitem__,
            )
        )
        print(
            f" {label}: {size / 1e6:.2f} MB, link busy {link:.1f} s,",
            f"from {start:.1f} to {end:.1f} s",
        )


def print_changes(changes: list[dict[str, Any]]) -> None:
    """Print the median and the 99th percentile of each step of a change, in ms."""
    steps: defaultdict[str, list[float]] = defaultdict(list)
    for change in changes:
        if not change.get("downloads") or not change.get("served"):
            continue
        ends = sorted(download["last_byte"] for download in change["downloads"])
        steps["ack"].append(change["acknowledged"])
        steps["request"].append(
            min(download["first_request"] for download in change["downloads"])
        )
        for label, quantile in (("half", 0.5), ("90%", 0.9), ("last", 1)):
            steps[label].append(ends[round(quantile * (len(ends) - 1))])
        steps["visible"].append(change["visible"])
        steps["served"].append(change["served"])
    print(
        "change ms:",
        *(
            f"{k} {format_quantiles((1e3 * v for v in vs), 0.5, 0.99)}"
            for k, vs in steps.items()
        ),
    )
    print(
        " downloads p50:",
        format_quantiles(
            (len(change.get("downloads") or ()) for change in changes), 0.5
        ),
    )


def print_report(report: dict[str, Any]) -> None:
    queries = report["queries"]
    for label, summary in (
        ("correction", report["correction_seconds"]),
        ("repair", report["repair_seconds"]),
        ("query", queries["latency_seconds"]),
    ):
        print(
            f"{label} s:",
            *(f"{key} {summary[key]:.3g}" for key in ("p50", "p99", "max")),
        )
    print(
        "queries:",
        *(f"{key} {value}" for key, value in queries.items() if isinstance(value, int)),
    )
    print(
        f"amplification {report['move_amplification']:.2f}, violations",
        sum(filter(None, report["violations"].values())),
    )


def main() -> int:
    binary, scenario = sys.argv[1:]
    with tempfile.TemporaryDirectory() as name:
        history, breakdown, report = (
            Path(name, file) for file in ("history", "breakdown", "report")
        )
        command = [
            binary,
            "bench",
            scenario,
            "--json",
            f"--history={history}",
            f"--breakdown={breakdown}",
        ]
        with (
            report.open("w") as output,
            subprocess.Popen(
                command, stdout=output, stderr=subprocess.PIPE, text=True
            ) as bench,
        ):
            sampler = Sampler(bench.pid)
            sampler.start()
            for line in bench.stderr or ():
                print(line, end="", file=sys.stderr)
                sampler.phase = next(
                    (phase for key, phase in PHASES.items() if key in line),
                    sampler.phase,
                )
        print_load(history)
        print_changes(json.loads(breakdown.read_text())["changes"])
        print_report(json.loads(report.read_text()))
    for phase in ("load", "serve"):
        duration = sampler.durations[phase]
        print(f"{phase}, {duration:.0f} s: user kernel runnable disk")
        for role in (*ROLES, "bench"):
            states = ("user", "kernel", "runnable", "disk")
            print(
                f" {role}",
                *(
                    f"{sampler.seconds[phase, role, state] / duration:.2f}"
                    for state in states
                ),
            )
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
