# An option after a script's name was ignored

A known issue. `run model.py --copies 3` gave the option to the script, which could ignore it, and the run had two copies.

**Fix.** An argument that is one of the subcommand's options is refused unless the script or one of its modules has that word. Refusing all such
arguments would break every script with a `--nodes` of its own.

**Test.** `an_option_of_ours_after_a_script_...` in crates/cli/tests/unchecked.rs.

**Other programs** were left unchecked at first, since every executable seemed to hold those words. Most were only in its symbols: the part that is loaded has no `copies`, `fresh` or
`save-every`. So that part is searched, and for a wrapper that hands its arguments on, the files that it names. A program may take an option in a way that no search shows, so `--` before its
name, or the same option before it, turns the check off. The test is `an_option_of_ours_after_any_other_program_...`.

**Left open.** The library's own messages put `nodes`, `state`, `input`, `memory` and a few more into every Rust executable. An argument parser stores an option as just such a word, so
refusing those would refuse programs that have a `--nodes` or `--input` of their own. That was tried, with no search at all. It closed the case, and both tests above failed on their programs
that do take the option. Such a command worked under 0.4.0, and an option that is really ignored changes no bit of a result, so it was taken out again.
