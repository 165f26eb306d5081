# `submit` sent a password unasked

**Found by** a model that read the documents for admitted faults, and shown by another. A C program had the word `PGPASSWORD` in a message.
`submit` sent that variable's value, which then lay in every voter's log.

**Cause.** An executable's strings have no ends, so a name among its bytes may be there by chance. To spare the user a question, such variables
were sent and listed.

**Fix.** Scripts and executables have one rule: `submit` refuses until the user has said `--env` or `--no-env` of each. The test is
`an_executable_gets_a_variable_whose_name_it_holds_only_if_the_user_sends_it`.

| option | outcome |
| --- | --- |
| Send nothing, and list the names | A program that reads a setting would give another result under `submit` than under `run`, with exit code 0 |
| Ask only about names that stand alone in the bytes | Rust packs its strings end to end, so two settings in a row would both be missed |
| **Ask about all** | chosen |

**Cost.** Some questions are about nothing. Of a login's variables, `CI`, `TZ` and `RUST_BACKTRACE` were in each of four Rust executables that I
tried, and `OLDPWD` in the shell. `TZ` can change a result, so it is asked about. The other three joined the machine's own, which are never sent unasked.
`PROJECT` and `SHARED` were in the library itself, as `PROJECT_INHERIT` and `SHARED_VTABLE`, so a name that goes on with an underscore does not count.
That would miss a setting whose next string begins with one.
