# `submit` misjudged a name and a count

Found by models testing the command. An input whose name was not UTF-8 could not be encoded, so `submit` waited out its patience and blamed the
cluster. And 10,000 inputs, the stated limit, were refused, since the program counted as one.

**Fix.** `check_path` refuses such a name at once, and says which. Sending bytes would have changed the registry's format for a rare case. A
package may have 10,001 files.

**Tests.** The last two in crates/cli/src/client/pack.rs.
