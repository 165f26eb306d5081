# Two folders on a cluster were not what the program was promised

Both gave a wrong result with exit code 0, and `run` was right in both.

**A shared folder could gain a file.** Each machine pinned the names in its mirror of the folder, which holds only links. A program that opens the folder by its absolute path never passes the mirror.
It summed a file that came half way, and gave 2,830 where the answer was 30 or 3,030. The package now says which folders are shared. Each machine pins the names in the folder itself, and refuses one that has a file which the package lacks.

**A folder named as `scripts/../data` was empty.** The mirror has no `scripts`, so that path led nowhere, and a glob found no files. An argument that names a file was already rewritten if it has a `..`. One that names a folder now follows the same rule.
