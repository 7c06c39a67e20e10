# The open-loop audit measured its own client

- **Found by:** a developer (a model), from a trace of the test process's garbage collector.
- **Symptom:** `silences` and `pauses` violated the rule `deadline` on an idle machine. One answer of 21 KB ended 0.87 s after its header. `flood` could exceed 20,000 open files.
- **Cause:** A backlog gives the client over 30 MB of goroutine stacks. On three saturated cores, two collections took 0.9 and 1.2 s, with more CPU time in assists of the client's goroutines than in background marking. The rules allow 1 s. The two clients of `flood` could each open 18,000 sockets.
- **Fix:** Under load, the test process collects only at 2 GiB. All open-loop clients share 19,500 sockets, and the wait for one counts toward the query's duration. No rule, rate or seed has changed.
- **Cost:** Up to 2 GiB for each test process. Page faults replace the collector, which took about 5% of three cores; the net effect was not measured.
- **Test:** `TestPromisesHoldUnderOpenLoopLoad` ([runs](../open-loop-runs.md#at-155c31d-on-an-idle-machine)).
