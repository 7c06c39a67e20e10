# The main job at Fathom's size, with the new path of a change

## Questions

One machine showed the new path with 3 sites and a few dozen nodes, and the simulator has no CPU time. [The baseline](full-size-baseline.md) was slow for reasons that only 300 gateways and 2,016 workers showed. So, on the same 85 machines:

1. What is the p99 of a small change, a rewrite and an edit until the last of 300 gateways serves it, and which phase takes it?
2. What is it while the leader and a tenth of the workers are silent, and after they return? Are the storms of deltas and connections gone?
3. Which limit comes first at 80,000 and 125,000 queries/s, now that gateways have a cache?

Fewer machines cannot answer: the baseline's busiest host used over half of its cores before the higher rates.
