# Large inputs starved a run of saves

Found by a model testing the core, in unreleased code. With 1.6 GB of shipped inputs on crowded machines, a run of 60 s made no save and took 293 s. 0.4.0 took 79 s.

**Cause.** The agent hashes a run's copies before a seal or an early part counts. A node repeats those requests every second until it has an answer, each repeat got a pass of its own, and all
other reports waited behind them. Once a pass took a second, the queue only grew.

**Fix.** Each request gets one check, beside the relaying of other reports, and repeats of a part that has passed go straight on. See crates/host/src/questions.rs, which has the test.

**Numbers.** The same run takes 86 s, and saves about every 15 s. Each agent reads the inputs 30 times, where it had read them 95 times in the first 150 s.

**Cost.** A save or an early part still waits for one or two passes.
