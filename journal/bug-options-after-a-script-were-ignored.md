# An option after a script's name was ignored

A known issue. `run model.py --copies 3` gave the option to the script, which could ignore it, and the run had two copies.

**Fix.** An argument that is one of the subcommand's options is refused unless the script or one of its modules has that word. Refusing all such
arguments would break every script with a `--nodes` of its own.

**Test.** `an_option_of_ours_after_a_script_...` in crates/cli/tests/unchecked.rs.

**Left open.** Executables and shell scripts are not checked. The library's own messages put most of those words into every executable, and a
wrapper hands its arguments on without naming them.
