# What a lower rate buys on separate machines

## The question

On hosts of two cores whose network runs on those cores, how does the jobs' p99 depend on the committed rate of each host? That curve bounds every
controller. One machine cannot give it: its emulated hosts share caches, memory and a run queue, and it has neither a tunnel nor stolen time.
The curve is a property of one host, so 24 storage hosts are enough; 120 then confirm the result.
