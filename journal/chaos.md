# Chaos on real processes

## Criterion

Fixed before the first run: `scenarios/chaos.yaml`, unchanged, under `bench` with seeds 1 to 20. A run passes with no violation, no wrong answer, no avoidable failure and nothing unfinished. Every run is recorded here. After the last fix, all 20 seeds run again on one commit.
