# A resume took other work for its own

Found by models testing the command, the Python client and the known issues, in a dozen ways. A run went on from its saves, and completed with a
mix, after: an equal settings file in another folder; an edited module under `run python model.py`, behind a link, on `sys.path` or imported with
leading dots; a turned link; a deleted, mapped or future-dated file; another working folder; 10,000 files in front of the folder that mattered.

**Cause.** The watch and its check passed over whatever they did not understand, and times were used to tell the program's outputs from its inputs.

**Fix.** One rule: refuse in doubt, and keep the saves. The notes (`run/notes.rs`) begin with the working folder and the places of the program and
its inputs, and have absolute paths, inodes, change times and links. A missing file, an unreadable line, an overflow and a cut-short search are all
doubts. The watch (`run/reads.rs`) takes OPEN, and maps a `.pyc` to its source. It also covers paths that a script spells out. Watching `PYTHONPATH` too was tried and
dropped: reinstalling a run's first environment, as the error advises, gives its files new times, so the resume was refused.

**Options.** The places could have gone into the run's identity. Then a moved project, and every save of 0.4.0, would start from zero in a new
folder. In the notes they give a refusal that `--resume` overrides, and no stored identity changes. With the old cap of 500 folders as a doubt,
any project with a `venv/` would always need `--resume`, so environments are left out and the cap is 5,000.

**Tests.** crates/cli/tests/undeclared.rs, and `only_what_is_imported_is_found`.

**Cost.** More resumes need `--resume`: those of 0.4.0's programs, of a moved project, and after `chmod` on a file that was read.

Computed names and files that appear [were mended later](resume-missed-computed-names.md).
