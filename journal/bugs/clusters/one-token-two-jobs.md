# One token stood for two jobs

**Found by** models testing the registry and the operator's tools. After an input was renamed, or with `--dump`, the same token was accepted, and `--out` got the old
job's results. After an upgrade, the very same job was refused.

**Cause.** The fingerprint had the files' bytes and not their paths, and for a built-in program it had the command's own executable.

**Fix.** It has the paths from the working folder, `--dump` and `--trace`, and leaves the command out. A fingerprint that an earlier release stored still stands for
its job. The tests are in `standing/tokens.rs` and `token.rs`.
