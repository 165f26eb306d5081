# A listed folder keeps its names

[The watch](hearing-what-a-program-opens.md) missed a new file that a program only counts, in two places. Each resume then mixed two results, with exit code 0.

## Beside the script

Python lists the script's folder for its imports, and notes and other jobs' results arrive there all the time. So the watch let a listing pass if its calls were an import's: ask for the folder's time, open it, list it.
That was a guess. `os.path.isdir` and `os.listdir` make the same calls, and so did `Path.glob` before Python 3.13.

| option | outcome |
| --- | --- |
| Count every listing | Exact, and the least code. But each job of an array would be refused for the next job's results, which 0.6.1 resumed |
| Count each process's second listing | `importlib.metadata` lists all of Python's path again. And a script that imports nothing of its own lists it first |
| Mark the program's own listings, from `import ledgerline` on | It misses the lines above that import, and every child. Doubt would still mean "go on" |
| An audit hook that marks imports | Five lines, but Python then calls it for every `id` and every frame that the checks of variables look at |
| A `sitecustomize` on `PYTHONPATH` | The program sees it, and a wrapper that sets the variable drops it |
| **A `.pth` file, which has each import announce its listing** | Chosen |

The importer looks for the name `.ledgerline-import` in a folder just before it lists it. Any other listing counts, in any language. The hook wraps two private methods of Python's. If a release renames them, or
a Python lacks the file, imports count too. That refuses more resumes, and never lets a wrong one through.

Python lists `PYTHONPATH` before it reads any `.pth` file. So the hook also says that the process has only started until then, and the host takes that thread's listings back as far as its last `exec`.
A shell that expands `*` and then becomes Python keeps its listing. Python's own folders of packages never count, since `site` lists some after the hook.

This deleted the patch of `Path.glob`, and the guess at which folders hold modules.

## On a cluster

A machine can't tell a stranger's new file from one that a node elsewhere has written. So names were compared only where the program had read every file with their ending.

| option | outcome |
| --- | --- |
| Send each name, and let the coordinator leave out the program's own | Exact, but a record has room for 256 paths. Large folders would need a second rule |
| A hash for each ending, less the endings that the program writes there | It misses a new `b.csv` wherever the program writes `total.csv` |
| **A hash of all names, which only a resume is held to** | Chosen |

The fear had been that this fails sound recoveries. It doesn't, if a difference within one try only marks the folder as unknown. The run goes on, and its next resume is refused with the line that overrules that.

The price is a refusal for a program that writes into a shared folder which it also lists, and for a new `notes.txt` there, as under `run`. Folders that the program has made don't count.
Names like a log's have a hash of their own, which counts once the program opens such a file. So a requeued job's log stops nothing, and the first `*.out` that is an input does.

The hashes by ending stay, since records of 0.6.1 have only those.

## What no rule can see

A program that only counts `*.log` makes the same calls as one that looks for `*.csv` beside a new log, and a requeued job must go on. The manual states that exception.

**Tests.** `test_only_what_python_says_is_an_import_passes_for_one`, `test_a_resume_sees_a_new_file_in_the_working_folder_that_is_only_counted`,
`test_a_resume_on_a_cluster_sees_a_name_that_is_only_counted_or_the_first_of_its_kind` and `other_names_refuse_a_resume_and_never_a_recovery`.
